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
