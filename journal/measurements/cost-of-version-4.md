# Cost of version 4

**Conclusion.** On one machine, the job p99 fell by 17% at peak and 43% for wide jobs.

Did protocol version 4 make the cases slower that release aea54ba already served well? The main job's p99 improved by 28 to 40%.
The p99 of a cold stampede on one core was 72 times the release's until [a fix](#spare-keys). A reference takes 72% more memory, and an idle session 12% more.

## Method

Commits aea54ba and a5661ef3 alternated three times on a virtual machine with 32 AMD EPYC cores, with default settings. A run is
`tercet-bench --quick --runs 1`, then `scripts/run-experiment.sh` with `peak-short` and `wide-short`. Each commit used its own grid and benchmark.
Only a5661ef3's runs included the other systems, whose figures are in [release-0-2](release-0-2.md#one-host).

The virtual CPUs waited 9, 114 and 15 s for the hypervisor in aea54ba's runs, and 48, 6 and 1 s in a5661ef3's. The two runs with long waits
have the highest latency and CPU use of `peak-short`. No grid run had a failed operation or a violation.

## Results

Cells are medians and ranges. A ratio is bold if the ranges do not overlap; three runs do not establish the others.

| Measure | aea54ba | a5661ef3 | Ratio |
|---|---|---|---|
| `peak-short`: job p50, ms | 1.79 (1.78–2.66) | 1.92 (1.74–2.00) | 1.07 |
| `peak-short`: job p99, ms | 8.32 (7.10–15.6) | 6.02 (5.06–7.62) | 0.72 |
| `peak-short`: call p50, ms | 0.784 (0.744–1.14) | 0.848 (0.760–0.928) | 1.08 |
| `peak-short`: call p99, ms | 2.75 (2.62–6.66) | 2.53 (2.18–4.22) | 0.92 |
| `peak-short`: cores | 16.7 (16.7–18.0) | 18.0 (16.8–18.7) | 1.08 |
| `wide-short`: job p50, ms | 6.53 (5.70–6.66) | 5.31 (5.18–5.38) | **0.81** |
| `wide-short`: job p99, ms | 49.7 (46.6–56.3) | 29.7 (28.4–30.7) | **0.60** |
| `wide-short`: call p50, ms | 0.672 (0.592–0.672) | 0.656 (0.648–0.704) | 0.98 |
| `wide-short`: call p99, ms | 4.42 (4.03–4.54) | 3.90 (3.84–4.16) | 0.88 |
| `wide-short`: cores | 9.39 (8.52–9.42) | 9.26 (9.15–9.64) | 0.99 |
| `peak-short`: largest worker's memory, MiB | 3.40 (3.40–4.00) | 3.80 (3.40–4.00) | 1.12 |
| `stampede`, 5,000 new peers in 1 s: p50, ms | 1.65 (1.58–1.97) | 1.97 (1.86–2.08) | 1.20 |
| `stampede`: p99, ms | 2.74 (2.58–9.66) | 199 (187–240) | **72.45** |
| `stampede`: host µs a peer | 147 (146–163) | 148 (137–151) | 1.00 |
| `handoff`, 20 ms round trip, first contact: p50, ms | 31.1 (31.0–31.4) | 31.1 (31.0–31.4) | 1.00 |
| `fan_in`, 1,000 peers: host µs a call | 9.54 (7.39–11.8) | 10.0 (8.47–12.3) | 1.05 |
| `pipelined`, 8 peers × 64 calls: host µs a call | 1.09 (0.954–1.38) | 1.05 (0.996–1.92) | 0.96 |
| `latency`, every system polls: p50, µs | 27.5 (24.9–28.5) | 25.1 (24.9–25.3) | 0.92 |
| `latency`, only Tercet polls: p50, µs | 26.9 (24.3–34.0) | 24.4 (24.2–26.6) | 0.91 |
| `bulk` upload: GB/s a core | 2.28 (2.11–2.50) | 2.11 (2.05–2.35) | 0.92 |
| `bulk` download: GB/s a core | 1.97 (1.70–2.20) | 2.03 (1.52–2.17) | 1.03 |
| `cores`, fan-in on 1: thousand calls/s | 111 (110–119) | 95.1 (75.9–113) | 0.85 |
| `cores`, fan-in on 8 | 645 (631–672) | 573 (509–652) | 0.89 |
| `cores`, pipelined on 1: thousand calls/s | 583 (574–843) | 555 (515–832) | 0.95 |
| `cores`, pipelined on 8 | 4,367 (4,309–4,795) | 4,614 (4,106–4,725) | 1.06 |
| `cores`, upload on 1: GB/s | 1.48 (1.43–2.03) | 2.02 (2.00–2.34) | 1.36 |
| `cores`, upload on 8 | 10.4 (10.4–11.0) | 10.9 (10.9–10.9) | 1.05 |
| `resumed`: p99, ms | 2.87 (2.78–3.10) | 2.81 (2.81–3.03) | 0.98 |
| `resumed`: host µs a peer | 77.3 (76.8–81.3) | 78.8 (76.4–80.7) | 1.02 |
| Certificate, µs | 0.710 (0.708–0.838) | 0.654 (0.648–0.690) | **0.92** |
| Idle session, bytes | 3,438 (3,434–3,441) | 3,852 (3,847–3,865) | **1.12** |
| Reference with its object, bytes | 533 (533–535) | 917 (906–927) | **1.72** |
| `pipelined`, one peer: host µs a call | 1.60 (1.58–2.33) | 1.64 (1.57–1.71) | 1.03 |

## Targets

| Measure | Target | Result | Verdict |
|---|---|---|---|
| Peak job p99 | 50% of aea54ba | 72% | Missed |
| Wide job p99 | 40% of aea54ba, and 20 ms | 60%, 30 ms | Missed |
| `stampede`, CPU | 3x below the best peer before the first reply | 1.7x in total | The share before the reply was not measured |
| `stampede`, p99 | 10 ms at 10,000 peers/s | 3.3 ms at 5,000, after the fix | Not measured at 10,000 |
| `resumed`, CPU | 3.5x below the best peer | 2.3x below tarpc's earlier 178 µs | Missed |
| `fan_in` | 1.2x the floor | 1.75x | Missed |
| `pipelined` | 2.5x below the best peer | 1.5x | Missed |
| `latency`, all polling | Below every peer | 25.2 µs; tarpc 20.8, capnp-rpc 24.6 | Missed |
| `bulk` upload, download | 95% of the floor | 80%, 90% | Missed |
| 8 cores: fan-in, pipelined | 6x | 6.0x, 8.3x | Met, partly because one core is slower |
| 8 cores: upload | 6x | 5.4x | Missed |
| `handoff` | 2.2x faster than gRPC | 2.35x | Met |
| Certificate | 1 µs | 0.65 µs | Met |
| Idle session | 3 KiB | 3.8 KiB | Missed |

## Spare keys

The stampede's tail was in the generators. The rule that a client of one host computes no spare keys had been removed, because no test
failed without it. Each of the 5,000 new clients then computed 32 keys, in a few processes. With the rule restored, three alternating runs on
an Intel Xeon have a p99 of 3.26 (3.16–7.41) ms instead of 211 (206–217). The rule applies only to nodes that advertise no address; we have
not shown that it explains [the fleet's cold stampede](fleet-of-version-4.md#the-third-fleet).

## After the smaller core

[release-0-2](release-0-2.md#on-one-machine) now has the figures of 60ec0b5 (five runs of each grid experiment) and ac78db8 (three more of
`peak-short`, and `tercet-bench`). Other tenants used the hosts' CPUs in most runs of `peak-short`. We chose the limit of 10 s of waiting after
seeing the results; a wait is known only for a group of consecutive experiments. These are all job p99s, in ms and in order, with the runs within the limit in bold:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| aea54ba | **9.34** | **6.02** | 532 | 24.6 | 18.7 | 11.8 | **5.70** | 11.3 |
| Now | **5.12** | 6.59 | 184 | 33.8 | **4.99** | 61 jobs failed | **4.93** | 15.0 |
| Plain sockets | **2.24** | 4.06 | 6,423 | | | 4.42 | **2.37** | 4.54 |

| Measure | Target | Result |
|---|---|---|
| Peak job p99 | 50% of aea54ba | 83% |
| Peak cores | 1.2x plain sockets | 1.23x |
| Wide job p99 | 40% of aea54ba, and 20 ms | 57%, 32 ms; plain sockets take 19 ms |
| `fan_in` | 1.2x the floor | 1.32x |
| `pipelined` | 2.5x below the best peer | 2.3x, but only because tarpc was slower than before |
| `latency`, all polling | Below every peer | 24.6 µs; tarpc 23.9 |

All are missed; [slowest-jobs](../decisions/scheduling/slowest-jobs.md) has what remains of a job.

## Open

- The failed run was not traced. The grid marked it as void, and its group waited 250 s for the hypervisor.
- In nine runs each of an intermediate commit, the fastest `pipelined` call took 0.96 µs against aea54ba's 0.87; `fan_in` was level.
- Eight cores serve 3.6 million pipelined calls/s, against 4.6 million above. The runs were on different machines, and not paired.
- Not measured: the grid's `stampede` and `message_streams`.
