# Reports about calls that did not reproduce

| Report | What was run | Result |
|---|---|---|
| A refusal on an unresolved promise broke it | `ShuttingDown` on a promise, on one whose result is hosted elsewhere, and on its gift, in `rpc/tests/breaks.rs` | The promise stays healthy, and its gift fails as `Draining`. |
| The mark of revocations that had no room outlives its session | `forget_the_revocations_of_an_ended_session_although_they_had_no_room` | It has a fixed size, and does not keep the session. |
| A call without a timeout never ends if a later call breaks its reference | `end_a_call_without_a_timeout_that_precedes_a_break_as_on_a_healthy_reference` | It gets its result, and still ends with its gift or its session. |
| One `ReferenceOrder` in the random fault test of version 3 | 300 runs of the present test with 600 seeds, 12 at a time on four loaded cores | None. One run reported `UnboundedCall` for calls of several nodes that all took about 4 s. A stall of the test's process would explain that, but was not shown. |

The simulator excused any failure of a restricted or revocable gift. It now excuses a call outside the grant, an onward gift that is
forbidden, and what fails after the lifetime or the revocation. After a refusal whose payload had not arrived, it took every unknown
streaming call for refused; it now identifies that call by its length. In 45,000 seeds that exposed
[one early expiry](../certificates-drain/gift-after-paused-handshake.md).

An independent checker of recorded histories reported, in 1 of 42 runs of about 50,000 calls under faults, that a call started 1.8 s after
its gift's lifetime. That history was not kept, and 36 more runs of its seed had no such report. A run with other options had one, which was
a false alarm: the `ready()` of a pipelined reference failed before the host made the gift, and the checker counted the lifetime from that
failure. The call had started after 65 of the gift's 79 ms. That can explain the first report, but is not shown for it.

The same checker's other reports were [a false timeout](../silent-giver/early-timeout-of-silent-giver.md). One earlier run had a violation whose rule is unknown.

**A process that ended without output.** Two models that tested other areas each lost one process to SIGHUP, and none when they ran the same
load in a session of its own or from a shell that stayed. The kernel sends that signal to an orphaned process group with a stopped member, as
when a harness pauses a node and its shell exits. That can explain the earlier report, whose signal was not recorded.
