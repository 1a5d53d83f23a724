# Dropping expired calls

**Conclusion.** Expired calls are dropped, and a gift behind a drop that its giver did not know of fails.

## Problem

A timed-out call kept its position and its arguments until it ran. A recipient whose handler hung made its giver hold
1 GiB, and an overloaded host ran only calls that nobody awaited any more (goodput 0 to 2%).

## The hard part is gift order

A gift that was made while the dropped call had no outcome must fail, and a gift sends the host nothing.

| Option | Why not |
|---|---|
| Fail every gift whose fence covers a dropped call | One timeout would make a reference impossible to pass on, for good. |
| The certificate names the first call without an outcome | Behind one long concurrent call, a drop that the giver already knows of fails all later gifts. |
| The giver sends a frame that protects its pending calls | It races with the drop, so the host still needs a log, and a gift would cost a packet. |
| **Chosen:** that position, and the number of drops that the giver knows of | The host keeps 32 records for an export and merges older ones, which can only fail a gift. |

[Waivers](waivers.md) have since replaced both numbers. The caller never drops an unsent call that one of its gifts waits for. It treats it as detached, so only the host needs a log.

## Detached calls

A detached call must not be skipped, so its reference breaks. My first version broke the whole export, which also broke
confirmed gifts that waited for earlier calls. The export is now truncated at that call. The time limit is the timeout plus
7/6 of the lease, counted from the deadline of the call before it, so that a pause shorter than the lease loses nothing.

## Overload

Dropping alone leaves each started call with no time for its reply, and refusing costs a packet for each call. The driver
therefore refuses earlier, and a refused caller collects its next calls for a while. With 200 µs of work a call, one run each:
goodput 1.04 of capacity at twice the load and 0.99 at ten times, a light client's p99 of 2 ms, recovery in 0.4 s. These
changes were measured only together.
