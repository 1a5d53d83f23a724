# Outages on the largest fleet

**Conclusion.** On 500 machines, with persistent objects and a blob, no guarantee was violated in 62 million calls and 267,000 gifts. Three limits were missed, probably because each fault came 1.8 s before its declared time.

## Question

Do the guarantees hold for persistent objects, resumable artifacts and a blob while whole machines lose power, pause, step their clocks and are cut off,
with one machine for every few processes? One machine has a single kernel, clock and network, and the largest fleet of protocol 5 had 499 machines and none of these features.

## First run

`workloads/fleet/outages.toml` at 0cace30c, seed 62. A request for 1,000 machines was refused, and 500 were the most available: 10 of two cores for schedulers, 16 of four and 174 of one for shards, and
300 of one for workers. Half of the objects were persistent. Each fault hit 16 machines with about 250 processes. The power loss spared the page cache, so the histories were sealed.

| | Result |
|---|---|
| Checked | 61,777,334 calls, 95,632 of them with an unknown outcome; 267,301 gifts, 175,406 of which raced a giver's call |
| Violations | None |
| Base job p50; p99, ms | 26.6; 184. The handshake is 22 and 147 of that, since this network delays the first packet between two machines. |
| The blob of 20 MB, while machines lost power | All 1,927 fetches that started on surviving workers ended whole: half after 8.5 s, 90% after 9.7, the last after 13.2 |
| After the loss of all schedulers | All 2,975,498 calls succeeded, at 1.05 times the earlier median |
| Missed | `handoff_success` 0.99984 (0.9999), `stampede_success` 0.986 (1), `recovery_s` 5.5 (5) |

The injection times left out the 2 s of setup that 20 processes a machine add. So the faults began 1.8 s early, and the failures of those seconds counted as unaffected. The numbers fit: 4% of the
stampede's 500 jobs a second for 1.8 s are 36, and 27 failed. Each machine scores its own operations, so the run cannot be scored again.
