# TCP alone, or datagrams and TCP

**Conclusion.** Datagrams with TCP beat TCP alone by 3x to 24x in the tail under loss.

**Problem.** The datagram path has its own loss recovery, congestion window and amplification limit. If a pool of TCP
connections did as well, that code should go. Both exist behind `Config::paths`.

**Method.** `scripts/run-experiment.sh NAME`, with and without `--set node.paths=tcp_only`, on 32 shared cores. One run
each, except the stampede (six and two). Other programs used 0% to 71% of the machine, so differences under about 2x are not
reliable. Shards and schedulers had a pool of 4,096 connections, which favors TCP. Times are in ms.

| Experiment | Paths | Job p50 | Job p99 | Call p99 | Cores | Most connections: scheduler, shard, worker |
|---|---|---|---|---|---|---|
| `peak-short` | auto | 1.6 | 7.1 | 1.9 | 17.1 | 88, 111, 13 |
| | TCP | 2.5 | 14 | 3.0 | 17.3 | 572, 888, 48 |
| `wide-short` | auto | 10 | 99 | 6.7 | 11.0 | 5, 154, 64 |
| | TCP | 17 | 197 | 18 | 11.6 | 500, 389, 68 |
| `stampede` | auto | 1.0 to 82 | 3.1 to 199 | 0.7 to 2.7 | 1.4 | up to 973, 29, 4 |
| | TCP | 115, 250 | 256, 406 | 25, 28 | 1.5 | 1,561, 4,081, 10 |
| `peak-short-loss` | auto | 3.1 | 231 | 24 | 16.0 | 267, 127, 15 |
| | TCP | 5.9 | 1,049 | 582 | 16.7 | 572, 889, 48 |
| `wide-short-loss` | auto | 36 | 422 | 31 | 9.6 | 6, 154, 64 |
| | TCP | 229 | 1,327 | 664 | 11.4 | 500, 379, 70 |
| `stampede-loss` | auto | 1.8 | 227 | 22 | 1.0 | 521, 6, 4 |
| | TCP | 195 | 1,032 | 51 | 1.7 | 1,561, 4,080, 10 |

No operation failed in any of these runs. The stampede's calls are the residents'.

**Decision.** `Auto` is the default. It was faster in every pair, by 3x to 24x in the tail under loss (2x for the residents),
where TCP waits 200 ms for a lost segment and 1 s for a lost SYN. `TcpOnly` stays for networks that block UDP.

**Wrong guess.** Datagrams were expected to save much CPU. At peak they save almost none: a sparse call's cost here is the
wake-up of a cold process, whichever socket causes it.

**Open.**

- Under loss, the job p99 is about 230 ms, although a lost first message is repeated after 100 ms and a lost call after
  20 ms. The 200 ms interval of address validation is the suspect; that was wrong, see [deferred-acks.md](deferred-acks.md).
- With `Auto`, schedulers open hundreds of connections while they connect to all their nodes at once, presumably because
  handshakes that wait 250 ms for the CPU are also tried over TCP. The connections close when idle.

**Repeated at e7662eb**, with three alternating runs ([scale.md](../../measurements/figures-of-version-2.md#datagrams-or-tcp-alone)). The slowest `auto` run
had a lower job p99 than the fastest TCP run in all six experiments, and `auto` used 22% less CPU time in total.
