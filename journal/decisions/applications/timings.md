# Timings of calls, handoffs and streams

**Conclusion.** Each node always divides its operations into phases that add up to their total, from its own clock and the
durations that its peer reports. That costs a lone call 1.3% of its instructions, and a pipelined one 4.4%.

## The problem

A delay of 2 s in the handshake, the fence or the host's queue gave the same `call` span, and a stream had no measure.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| When does a host report? | In every answer to a peer with the feature: three integers and a flag | On request: the call has left before `timed()` runs, so the request would race with the driver. Above a threshold: the calls of a pipeline pass it anyway, and a missing report would be ambiguous. |
| One type or three? | One `Timings` with nine phases | A struct for each operation triples the Python classes, the columns and the metrics. |
| A peer that reports nothing | The phase `unknown`, so the sum stays exact | An `Option` for each phase makes every user handle it. |
| Totals by peer | A table of the partition, with an entry only for a session that has an operation | A field of `Session`, whose size is limited by a test, and which a call that times out does not reach |
| A stream's admission | One stopwatch for each direction of a session, which a stream reads when it starts or stops waiting | A cause for each stream needs a hook at every decision of the scheduler, and work for each stream when the session's turn changes. |
| Spans of handoffs and streams | Linked to their call by trace IDs | A child in `tracing` keeps the span of its call open until the stream ends. |
| Releases in the metrics | Sessions by release and features | A series for each peer: a scheduler has thousands. |

A first call travels in the handshake's first message, so the host runs it while the caller still waits for the handshake.
The host's report therefore shortens the handshake if the two do not fit the total. Otherwise a slow handler of a first call would count twice.

## Cost

Instructions for one operation on both nodes under callgrind, at the commit before the first change and after the last of the library.
The machine was shared, which does not affect the count.

| Operation | Before | After | Change |
|---|---|---|---|
| Lone call, three runs | 54,280 to 54,290 | 54,973, 54,989, 55,144 | 1.3%, and 1.6% in the worst run |
| Pipelined call | 19,906 | 20,784 | 4.4% |
| Handoff | 172,795 | 175,432 | 1.5% |
| First contact | 2,568,561 | 2,572,156 | 0.1% |

About 260 of a call's 700 are `memcpy`, probably because the event and the waiter's slot grew past the 128 bytes that the
compiler copies inline. Keeping the timings beside the slot should save those. The cost for a stream, and with spans or
histograms on, was not measured.

## Wrong guesses

- Four more bytes in an answer were expected to change no other test. They moved three simulated runs that sit near a
  bound: two expected failures passed, and one start of a partition failed (K80).
- The last of 24 uploads of 400 kB on a full link was expected to be all admission. A quarter was `network`, and rightly
  so: each upload sends its initial credit at once, and the link needs over a second for those.
- The wait of a large result for the host's link was expected to need no report. It needs one, since a payload has no `End` frame. The sender
  must call `Channels::report_timings` once it has written a payload's last byte.
- A writer that had capacity was taken to wait for its source. The grid's downloads then showed a mean of 55 ms in `source`,
  with a source that is always ready. The driver makes such a writer wait for its share of CPU time before it polls the
  source. That wait is now admission. The cause was found by reading, and the grid's run has not been repeated.
