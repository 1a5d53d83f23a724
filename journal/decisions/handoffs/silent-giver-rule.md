# One rule for a silent giver

**Conclusion.** While a gift waits for a handler of a silent giver, every wait for that giver's session ends. That closes K13, and replaces the tracking of callbacks.

**Problem.** The host tracked which references, calls and streams derived from the blocked export, to guess what its handler awaited.
Each wrong guess had gained a rule. A handler that wrote to the stream of a detached call still held a confirmed gift for 70 s.

| Option | Result |
|---|---|
| Fail every stream of the session | Not built. It loses complete uploads of other tasks in silence, which `keep_the_detached_upload_of_another_task_to_a_silent_giver` shows, and the streams of queued calls. |
| Fail each stream for which the application waits | Chosen. The stream table already knows that. A stream that nobody waits for cannot hold up a handler. |

The first version also failed the streams of bytes and files, for which only the driver's own task waits. An independent test lost a detached upload of
100 MB that way, during a pause of 7 s. The driver now marks such sources.

A scan every 625 ms ends the existing waits. A new call or stream wait ends at once, so 60 queued handlers take under 6 s together.

| | Before | After |
|---|---|---|
| Fields | 6: `callback_of` in a reference, a call and a channel; `interrupted_until` in a reference; `is_interrupted`; `callback_scan_at` | 1: `interrupted_until` in the session |
| Rules for streams | 2: those of the blocking call, and those of its callbacks' answered calls | 1 |

**Cost.** An unrelated call to the silent peer ends as `OutcomeUnknown` after 5 s instead of 30 s, and an unrelated transfer that waits for it
fails. Both need a gift that waits for a handler of that peer at the same time.

**Test.** `fail_the_detached_uploads_to_a_silent_giver_for_which_its_handlers_wait` replaces the expected failure, which required a stream to
fail that nobody had written to.
