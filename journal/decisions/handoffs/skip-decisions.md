# The holder decides whether a call is skipped

**Conclusion.** A refusal stops its queue until the holder decides. This replaced the hold and the provisional mark.

## Problem

A driver on another thread can send a call before `detach()`. The host then refused it as an awaited call, and ran later
calls and gifts. Only expiry and overload entered the log of drops, and a gift counted an error as known once the driver,
not the program, had it.

## Decision

Every `NotExecuted` of the host takes one path, `Export::report_drop`, which stops the queue until the holder's `Decide`. A
call that is awaited when it is sent carries the decision. The holder tracks errors until the program reads them, and a
fence behind an unread drop is refused.

| State of the stopped queue | Verdict, by reasoning |
|---|---|
| A set of undecided positions | Unbounded if the holder never answers |
| One position and a count | Never resumes while drops overlap in flight |
| Two such batches | Chosen: constant size, and a drop is passed within two round trips. [Waivers](waivers.md) replaced it with a bounded set. |

A confirmed gift is itself a decision for the drops before its fence, so it does not wait for a dead giver.

A second pass over every way to lose a call found four more:

| Case | Fix |
|---|---|
| The refusal had reached the endpoint but not the `Call`, so `detach()` returned `Ok` after `Decide` had let later calls run | `detach()` takes the error from the endpoint |
| The caller's own node refused the call, and the program gave the reference before reading that, or dropped the `Call` | Such a refusal counts as an unread drop too |
| An awaited call was skipped without asking, and then dropped | Its update breaks the reference at the host, before the calls that follow it |
| Breaking an unconfirmed reference reported `Failed` while its calls could start | The report waits for the end of the start window |

## Goodput

An overloaded host refuses only at the head of a queue, so each refusal that needs a decision idles that queue for a round trip. The
table has the goodput at twice the capacity as a part of that capacity, with a timeout of 1 s, for calls that are sent before their first poll.

| Design | 100 callers | One caller |
|---|---|---|
| Before any decision (aea54ba) | 0.98 (0.96 to 1.00) | 1.02 (0.99 to 1.02) |
| The wait for a decision counts as blocked time, which hid the queueing delay | 0.77 (one run) | |
| It counts as queueing delay | 0.89 and 0.92 | 0.93 (one run) |
| After a refusal, a call that is polled late sends its decision in advance | 0.96 (0.95 to 1.02) | 0.92 (0.68 to 1.02) |
| Chosen: the first refusal also sends it for the calls that are already waiting | | 0.98 (0.97 to 0.99) |

## The hold and the provisional mark

Both are removed; [call options](call-options.md) has their figures. No design lets a handler know a timeout that the
caller has not set yet, while a `Call` that is never used still runs: a stored `Call` and a descheduled thread look the same.
A handler now sees the call's present deadline, which moves if `timeout()` arrives late, and nested calls follow it. The cost is
that a handler which copies its deadline at once can copy the default one. `Context::cancelled` is exact in every schedule.

## A refusal before the confirmation

The [independent check](../testing/independent-check.md) found four calls that ended with `CallDropped` although every error was read. All four were on
gifts of promises, behind a call that a host had refused as `ShuttingDown`. The host sent `Dropped` before `Confirm` or `Break`. The holder did
not know yet that this callee was the host, and any other callee cannot fail the gifts behind a drop, so it had to break the reference.

The host now sends its verdict first. After `Confirm`, the refusal is an ordinary one. A `Break` of a reference that never opened proves that no
call started, so the holder sends them all to the real host, or ends them as `NotExecuted`. The holder's rule stays, for a callee that lies.

## The checker

It exempted every refused call, and any early skip during a declared outage. It now treats a refusal like any other missing call,
and knows of detachment. A caller that times out never learns of a refusal, so the host records its count of refusals, and each
early skip must be matched with one that no caller has reported. Naming each refused call was rejected: an overloaded host does not decode arguments.

## Deadlines across a pause

The first attempt sent the caller's estimate of the host's clock. That estimate is a lower bound, so calls expired early:
by 0.5 ms in the simulated overload, and by up to 346 ms under random faults. The second sent the caller's own clock. A
simulated caller whose clock ran at half speed then had a call expire 30 s early. The third counted from the datagram's
arrival at the machine, which needs no estimate. With `SIGSTOP` for twice the timeout, 141 of 3,000 expired calls still started over
UDP and 1,056 over TCP (one run): the arrival time was capped at 1 s, TCP has none, and calls also wait in the caller's send queue.

A call now states when it was made in the caller's clock, and its packet's timestamp gives its exact age when it was sent. If only
the estimate of the caller's clock says that it has expired, the host neither starts nor drops it until a round trip has confirmed or
corrected that estimate. No expired call starts in the same test, and a slow clock costs a round trip instead of a call.
