# Queued runs on a fleet

**Conclusion.** Each machine derives fixed time slots from one list of runs, so nothing must reach it between runs. `toolchain` cannot run at its full
size on 2 cores for 66 recipients, so the list has one variant with its bytes and one with its recipients.

Earlier fleet runs were lost to a start time that had passed, and to files that were copied during a run. A coordinator would need a channel to every
machine. A slot's length follows from `run --dry-run`, so the script parses no workload.

## What the rehearsal found

| Finding | Change |
|---|---|
| `distant` has 3 schedulers and 5 shards, so most of their machines have no node. Those wrote no summary, and the run was void. | A machine without nodes writes a summary without a history. |
| A blob's recipients had no location, so nothing kept copies within a machine. | The machine is a component of the location. |
| The round trip was measured to the next machine, which has the same role. In `distant` that omits the whole delay. | It is measured between machines of workers and of shards. |
| The limit of a stampede gave each recipient its machine's whole link. | The recipients of a machine share it. |
| 132 recipients of 10 MB took about 12 ns of CPU time a byte. 66 copies of 100 MB would need both cores for 40 s, against 8 s for the link. | 450 recipients of 100 MB at 100 Mbit/s; 5,000 of 20 MB at 10 Mbit/s |
