# Traffic classes

**Conclusion.** A giver names a gift's class in the top 16 bits of its certificate's reference number, so a selection costs no
message and no host state. The host shares its threads and its link among classes by start-time fair queueing.
One interactive caller keeps 94% of its rate beside 40 batch workers and 90% beside 400, where it had 3%.

Figures are from `scripts/measure-classes` on a shared machine, with 0.8 s of warm-up and 1.5 s of measurement. They are single
runs unless they are ranges.

## Selecting a class

| Option | Why not |
|---|---|
| A new field in the certificate | A recipient of 0.3.0 cannot carry it. |
| A reference of its own for each class | A fresh object needs another call and export, and the gift leaves the giver's order. |
| A frame that sets the class from a position on | It costs a message for each change, and the host keeps the history for `certificate_ttl`. |
| An index in the reference number | A successor with another configuration would misread inherited certificates and tokens. |
| **A hash of the name in the reference number** | Chosen. A configuration with colliding names is refused. |

These were compared by reasoning, not built.

## CPU

Weights alone cannot serve a caller that awaits each result: a batch handler starts in each of its gaps, which bounds it at 50%.
So the driver ends its time slice after the heavier class's last call, and idles for the next one, as BFQ does for disks. It
does so only after 8 calls that each arrived after the previous one's end, and only if the gap is shorter than the handler.

Each partition shares its own thread, and counts the slow calls that other partitions offer as its own. One virtual clock for
the node would have starved the batch sessions of the interactive caller's partition.

| Interactive calls/s | Alone | Beside 40 batch workers | Batch |
|---|---|---|---|
| 500 µs, one under way | 1,605 | 1,507 (44 without classes) | 209 |
| The same, in a session with 8 batch references | 1,605 | 1,509 | 210 |
| 500 µs, 16 under way, 4 threads | 7,771 | 6,745 | 847 |
| 100 µs, one under way | 5,035 | 5,449 | 1,044 |
| 20 µs, 32 under way | 43,507 | 36,328 | 4,540 |
| Empty handlers, 64 under way | 244,779 | 115,795 | 71,083 |
| Empty handlers, one under way | 51,816 | 2,430 (2,090 without classes) | 84,756 |

The last two missed the target, since their time goes to packets ([the fix](../../bugs/driver-starvation/class-packets.md)).

## The link

The simulator showed 85% and 11% at once. A real link of 1 Gbit/s did not:

| Interactive download beside 40, MB/s | One partition | Four |
|---|---|---|
| Grants that leave as bursts | 1–83; 101 with `link_mbit_per_s` | 32 |
| Grants that the kernel paces | 104–106 | 38 |
| Partitions share the paced rate by weight | | 31–58 |
| A heavier class keeps 8 ms of credit for each partition | | 76–86 |
| Only its own partition fills a gap between its requests | | 104–105 |

With bursts, the scheduler's rate stayed 20% to 50% above the link's, so TCP divided the link. With several partitions, each gap
between two requests of the interactive flow let every other partition take a long grant, and the flow then lost its credit.

Two bugs showed only with large arguments. A payload lost its class when it was reset to wait for credit. And extra credit let
a series of payloads bypass the scheduler, which gave two classes of one session 50% each; a node with classes now withdraws it
while it schedules.

With 400 uploading workers and the host on two cores, the interactive class got 2 MB/s in four of six runs (K257). A guess was
the rule that skips a class whose first flow waits for its own path. Without it, five runs gave 4 to 100 MB/s, so it stays. The
[cause](../../bugs/transfer-scheduler/class-backlog.md) was the scheduler's rate.
