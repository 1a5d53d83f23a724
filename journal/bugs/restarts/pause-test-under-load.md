# The test that pauses a takeover failed under load

`pause_either_process_at_each_step` had failed once, without a log. It passed 112 runs on a busy machine. With 14 copies on two cores, 13 of 56 failed.

| Failure | Cause | Change |
|---|---|---|
| "The takeover had no step `Released`", 3 times | By the code, the successor had obtained the lock by polling, and disconnected. The test's proxy then closed both directions, before the predecessor had sent that message. | The proxy closes one direction. |
| Unknown calls, 9 times | In the three later cases with a report, the suspension had reached its timeout of 1 s, because 560 processes shared the cores. That outcome is documented. | The failure prints the report. |
| A process ended without output, twice | Unknown | |
