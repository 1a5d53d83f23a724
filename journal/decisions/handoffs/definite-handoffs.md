# A definite handoff error, gifts of promises, and the first round trip

**Conclusion.** A start window makes a handoff's error definite without a round trip.

## A definite error

A paused host ran a first message's calls long after the recipient had reported the handoff as failed. Waiting for the
recipient's acceptance would cost every handoff a round trip. Instead, `Redeem` states a window, counted from the
certificate's issue on the host's clock; only a later start asks for `Accept`.

- The window is a quarter of the time that the handoff has *left*. A placeholder's timeout starts before its certificate exists.
- A recipient whose session ends early delays its error for two windows, since a copy of its first message can still arrive.
- A certificate issued on the reference proves acceptance. Otherwise a confirmed onward gift would wait for a dead holder.

The model has a counterexample without either of the first two. I wrote it after the code, and it found no further error.

## Gifts of promises

The placeholder now carries a certificate for the promise at its callee. The recipient keeps its calls until it knows the
host. If it trusted the giver's `Resolve`, a giver could make a call run twice by issuing a second certificate. If it always
waited for the callee's refusal, a callee that it cannot reach would fail a gift that worked before. So it waits only when
`Resolve` names the callee again, or an error.

The giver first sent `Resolve` in every case. It now omits it when the callee hosts the result, and a recipient that the
callee refuses asks for it. That saves a datagram; I did not measure it apart.

## The wormhole cost the median job a round trip

On 112 machines the job was no faster with gifts of promises (p50 8.1 ms against 8.3), and about one round trip slower than
plain sockets. A profile showed nothing, because no CPU was involved. The first message has room for about 850 bytes of
frames, and `Redeem` put a wormhole of up to 1 KiB before the first call.

The wormhole is now a frame that follows the first calls if it fits, and is otherwise sent only if the response does not
confirm the reference. The peak workload's jobs with 300 workers, 100 shards and a round trip of 10 ms, one run each:

| | p50, ms | p90 | p99 |
|---|---|---|---|
| Wormhole first (three runs) | 26.4 to 26.6 | 27.9 to 28.2 | 37.9 |
| Calls first | 17.2 | 28.7 | 32.0 |
| Also a first message of 8,900 bytes (an experiment) | 17.2 | 28.2 | 30.7 |
| Plain sockets | 16.0 | 16.3 | 26.6 |

A larger first message gains nothing by itself, because the amplification limit then delays large first replies.
