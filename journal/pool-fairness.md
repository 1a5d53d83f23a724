# Fairness and memory of a full pool

Method: `tercet-bench pressure --variants clients_5000 --runs 1`, in which 5,000 clients repeat 1 MiB downloads through 256
connections for 10 s. The first row is from a quiet machine; the others shared eight cores with the simulator.

| Version | Jain's index | Failures |
|---|---|---|
| A busy connection is evicted only if no other is a candidate | 0.37 | None |
| The same | | Calls were refused: 1.8 GB was buffered, against a limit of 1 GiB |
| It is evicted whenever more sessions wait than there are other candidates | 0.71 | None |
| A stream's bytes are also charged when they are written | 0.88, 0.55 | None |

Some connection was idle at almost every eviction, so the busy ones never lost their slots. The pool is still uneven, and
the rest of that is not explained.

The refusals were seen once, and their cause is inferred from the code. A session's charge was updated at the driver's next
poll, so thousands of streams could each see free memory before any of them was charged.

## The accept queue

The unevenness had a cause: the whole accept queue counted as one waiter, so one idle connection protected all busy ones.
Ending every turn at 250 ms (1e27d2a) moved the index from 0.45 (0.21–0.51) to 0.84 (0.40–0.89) in five alternating runs, and
throughput from 0.60 to 0.54 GB/s. But a tenth of a stampede's downloads then missed the end of the run. A busy connection now
keeps its slot for 1 s while idle ones can be evicted; with that and the restored retry packets, all downloads finish.
The index then fell to 0.22 in one run, so the pool is still unfair. The two changes were not tested separately, and 250 ms
with retry packets is the next thing to try.
