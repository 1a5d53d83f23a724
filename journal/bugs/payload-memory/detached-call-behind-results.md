# A killed caller's detached call never ran behind large results

**Symptom.** A caller queued 100 reads of 2 MB and a detached write, and was killed. The write had arrived, but never ran (K2).

**Cause.** The unacknowledged results stopped the session's queue until the reads had expired. Only the caller can let a call pass an
expired one, since it may have detached that one too.

| Option | Result |
|---|---|
| Skip the reads at the session's end | Breaks the order: a `Detach` for one of them may have been lost |
| Run the reads at the session's end | They would start 40 s after their deadlines |
| Run them as soon as the caller is suspect | [The earlier bug](suspect-callers-queue.md): a pause of 3 s loses every result |
| Run them once the caller's port is closed, or its silence has used half of their remaining time, and only before a detached call | Chosen |

**Wrong guess.** Starting all calls of the session seemed simpler and nearly as good. An independent test then lost 83 of 100 results in a pause of 5 s,
because another reference had a call of 6 s before a detached one. Only that reference is flushed now.

**Cost.** A caller that has a detached call behind awaited ones, and is paused for over 15 s with full results, loses the results of
those calls as `OutcomeUnknown`. A call that expires before its caller is suspect, or behind a slow handler, still stops the queue.

**Test.** `start_the_detached_call_of_a_killed_caller_behind_large_results`.
