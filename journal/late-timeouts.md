# Calls that outlived their timeout

The checker reported `UnboundedCall` in two situations.

## Large payloads

Progress of a payload above 66 KiB restarted the call's timeout, as a stream's does, although the program had passed only a
value. A timeout that the program sets is now a fixed deadline unless the call has streams. `call_timeout` still counts from the
last progress, because a large message may have to wait for the link for longer than any default.

## A starved process

`workloads/fleet/overload.toml` with 642 processes on two cores and up to 200 times its handoffs gave each scheduler 2.4% of a
core, and reproduced the report with calls up to 3.6 s late (one run). A sample of the calls was timed at three points:

| At least 2 s late | Calls |
|---|---|
| When the program read the outcome | 5,534 |
| When the endpoint reported it | 681 |
| The first poll of the calling task alone took at least 1 s | 2,450 |

A pass over the runtime's run queue took 1 to 2 s. A timeout needs one or two passes to reach the driver, and one more to reach
the caller. `tokio::time::timeout` needs the last of those too. The process never stops for long enough to record a pause, so the
checker allows nothing for it. This is not fixed: a timer for each call would save the driver's passes at a cost to every call,
and would still be late.
