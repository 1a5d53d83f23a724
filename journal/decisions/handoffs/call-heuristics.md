# The heuristics of calls and gifts, switched off one at a time

**Conclusion.** Three of thirteen heuristics of calls and gifts earned nothing.

## Problem

The holder's and the host's side of a call had thirteen heuristics, and nobody knew which of them still mattered.

## Method

A temporary build switched each off, and ran 424 tests of the API, the guarantees and the RPC layer. Those that failed no test
were measured, on a busy machine. Times are medians and ranges of three runs. Instruction counts are one run of cachegrind over two
endpoints in one thread, test harness included.

| Heuristic | Without it | Verdict |
|---|---|---|
| The 2 ms hold and the provisional mark | See [skip decisions](skip-decisions.md) | Removed in f878371 |
| `MIN_GIVER_SILENCE` | No test fails. A giver is interrupted only once it is suspect, which takes nearly as long. | Removed in 5f13216 |
| `RESUME_BATCH`, 4 handlers instead of 1 | 2,000 replies of 1 MiB end after 5.8 s (3.4 to 5.9), against 4.3 s (3.8 to 13.6), with the same peak memory | Removed in 9404502: no gain above the noise |
| `prioritize` | Jobs of 8 to 32 references are ready after 2.62 ms (2.62 to 2.88) at the median, against 2.37 ms (2.34 to 2.37) | Kept |
| `try_yield` | The wormhole lacks an earlier call if the recipient was called first | Kept, with a new test |
| `DELAY_PER_GIFT` | A test of the fallback dial fails; [stampede collapse](../transport/stampede-collapse.md) has the figures | Kept |
| `SILENT_HOST_DELAY` | A giver does not suspect a silent host in time | Kept |
| `HEADROOM_DIVISOR` | A test of the peer's limit fails | Kept |
| `blocked_until` | The wait behind a giver counts as overload, and a test fails | Kept |
| `SCAN_INTERVAL_PER_CALL` | 10,000 blocked calls with staggered deadlines take 1,905 ms of CPU (1,901 to 1,915), against 61 ms (60 to 62) | Kept |
| `WAKE_BATCH` | 3,000 references that wait for capacity are woken 997,343 times, against 34,707 | Kept |
| Spare queues | 747 more instructions for a lone call, and 94 for each of a batch of 16 | Kept |
| `CHARGE_STEP_BYTES` | 35 to 56 more instructions for a call, and an update of the counters that partitions share | Kept; the contention was not measured |

## One state for a reference

`Status` and `Target` could describe a confirmed reference with a placeholder, or a failed one with a capability, and three functions
cleaned up after each other. They are now one `State`, whose `Unconfirmed` variant alone has a capability, a placeholder and a
`Speculation`. An import's `Stage` first stayed apart, as one session's view. But a reference has one import at a time, and each stage
followed from its state and two bits. Merging them removed 158 lines, and left the outcome counts of 10,000 seeds identical.
Splitting the exports into types that own their fields removed nothing: it added 16 lines.
