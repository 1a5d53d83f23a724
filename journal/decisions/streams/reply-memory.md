# The memory of replies and of unsent calls

**Conclusion.** A handler is not polled while its session's replies exceed their limit.

## Problem

2,000 concurrent calls that each return 1 MiB took 2,011 MiB on the host: all handlers start before any result exists.
A caller with 100 references to a paused host grew by 766 MiB, because its limit applied to each reference.

## Replies

| Option | Why not |
|---|---|
| Encode a result only when it has room | The handler has already allocated it. |
| Limit starts by the sizes seen | Nothing has been seen when the 2,000 start. It also deadlocks long polls with large results. |
| Slow start of the number of handlers | It fails for handlers that take longer than the ramp, and delays every legitimate burst. |
| **Chosen:** do not poll the handler | Exact: the limit plus one result for each thread. |

Only the chosen option was built. A suspended handler may hold a lock of the application, so only methods that have returned
over 8 KiB in that session are suspended, and the handlers of a suspect caller are left to finish and lose their results.
They resume one in 5 ms: 290 at once, of 4 MiB each, delayed another peer's call by 620 ms, and now by under 1 ms.

A confirmed gift overrides the throttle after 2 s. Overriding it at once would let any peer escape the limit with a gift to
itself, or would discard the results of a healthy giver. A detached call's large result is not sent at all.

## Unsent calls

One limit for all references to a peer would let a blocked reference stop the others. So one reference may use the whole
limit, the busy ones together an eighth more, and the first calls of idle references another eighth. An idle reference
may also make a call of any size while the total is within the limit.

## Result

| Case (three runs or more) | Before, MiB | After, MiB |
|---|---|---|
| 2,000 results of 1 MiB: the host's peak | 2,011 | 45 to 46 |
| A killed caller with 300 results of 4 MiB: the host's peak | 1,221 | 45 to 53 |
| A paused host: the caller's growth | 766 | 33 |

20,000 results of 32 KiB took 81 MiB at first. They are inline, and the message channel's buffer holds up to twice its
unacknowledged bytes, so those now count double. With that, and with the buffer in chunks, they take 37 to 40 MiB.
