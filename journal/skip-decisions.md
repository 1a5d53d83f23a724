# The holder decides whether a call is skipped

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
| Two such batches | Chosen: constant size, and a drop is passed within two round trips |

A confirmed gift is itself a decision for the drops before its fence, so it does not wait for a dead giver.

The hold and the provisional mark of [call options](call-options.md) remain. Order no longer depends on them, but a handler
that starts before `timeout()` is called cannot know its deadline.

## Deadlines across a pause

The first attempt sent the caller's estimate of the host's clock. That estimate is a lower bound, so calls expired early:
by 0.5 ms in the simulated overload, and by up to 346 ms under random faults. The second sent the caller's own clock. A
simulated caller whose clock ran at half speed then had a call expire 30 s early. The deadline now counts from the datagram's
arrival at the machine, which needs no estimate. TCP reports no such time.
