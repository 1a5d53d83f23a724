# What the fleet showed that one machine did not

**Conclusion.** A fleet shows extra round trips and full links, which loopback hides.

The machines are described in `docs/fleet.md`. Latencies are in milliseconds, each from one run, and a job's include
the transit of the worker's reply.

## 20 machines: where a job's time goes

643 processes at a tenth of the peak call rate (commit e335fd0). Calls were close to plain sockets; jobs were not.

| Variant | `all_ready` p50 | p99 | `call` p50 | p99 |
|---|---|---|---|---|
| Plain sockets | 5.1 | 13.7 | 2.7 | 11.5 |
| Tercet | 7.6 | 27.9 | 3.1 | 12.9 |
| Plain sockets, no artifacts | 4.4 | 10.4 | 2.4 | 9.7 |
| Tercet, no artifacts | 7.2 | 20.2 | 2.9 | 9.3 |
| ... and no fresh objects | 6.5 | 20.5 | 2.9 | 9.5 |
| ... and datagrams of 8,952 bytes | 6.1 | 19.2 | 2.8 | 8.5 |
| An earlier build (81474b1) | 8.2 | 39.9 | 3.3 | 14.6 |
| That build with `tcp_only`, in a shorter run | 10.9 | 44.0 | 3.0 | 15.6 |

The guess was that fresh objects explain the gap, since their certificates wait for a round trip from the scheduler to the
shard. They explain 0.7 ms of the median and none of the tail. Bulk transfers on the same small machines explain 8 ms of the
tail. The rest was not isolated; the handshakes, which the baseline lacks, are the likely cause. Profiles of a shard and
a worker machine were flat: context switches took 11 to 16%, and no function of the library more than 1.1%.

## 20 machines with an MTU of 1,500

Without loss, `all_ready` had a p99 of 20.7. With 2% loss, 2% duplication and 5% reordering nothing failed, but:

| | `all_ready` p90 | p99 | p99.9 | `call` p99 |
|---|---|---|---|---|
| Datagrams and TCP | 108 | 319 | 1,040 | 63 |
| `tcp_only` | 446 | 1,245 | 2,589 | 227 |

The steps at multiples of 100 ms were a new session's fixed retransmission timeout. The step at 1 s looked like a lost SYN;
that guess was wrong, and it was the amplification limit. `journal/decisions/transport/first-contact-under-loss.md` has both fixes. They were not
measured again on separate machines.

## 200 machines

With all 6,430 processes (1cfaf3b, 424 cores, 40 s scored), peak ran at 257,152 calls/s with no violation in 12.2
million calls. `all_ready` had a p99 of 44.5 and `call` 20.2; plain sockets had 21.0 and 15.2, and so missed both limits too.
The stampede collapsed: see `journal/decisions/transport/stampede-collapse.md`.

A second set of 200 machines was not available, so the final figures are from 100 machines with 252 cores. Their p99 of
60.9 is worse, but the build, the density and the length of the run all differ, and one shard machine lost half of its
time to the hypervisor during a 10 s sample. The two runs do not show whether the library became slower.

## Power loss and the check

In the rehearsal, two machines lost power and rejoined, one of them with its histories on a disk that dropped unsynced
writes. The report had no violation and was `void`, as it must be. The larger runs kept histories in memory that the
simulated power loss spares, and sealed them, so that the lost machines' calls were checked too.

## 1,000 machines

One run (4c32092), with its limits fixed beforehand, passed; `docs/fleet.md` has the figures. The first merge lacked one
machine's summary, whose copy had failed, and was `void`; with that summary copied again it passed. The 1,000 summaries,
with short log excerpts, took 59 MiB for 193 million events.

Calls had the same median as on 100 machines, 3.3 ms, while the median handoff rose from 5.1 to 25.3. That fits the
network, which at this size delays the first packet between two machines; no plain-socket run confirmed it.

With onward gifts and `[reissue]`, which makes every gift revocable, a handoff cost the schedulers 4,340 bytes and 3.2 ms of
CPU, against 903 bytes and 0.78 ms at peak. In the same workload on 100 machines, the four scheduler machines were 93 to 100%
busy. The cause was not investigated. It is the next bottleneck to follow.
