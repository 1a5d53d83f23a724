# One state machine for a call's terms

**Conclusion.** `CallTerms` holds the state of a call at both ends, and one test enumerates its 189 states. It removes seven booleans and
every use of the flags outside the frame, but the source has grown by 218 lines.

**Problem.** A call leaves before the program sets its timeout, polls, detaches or drops it. The holder recorded that in booleans and in the frame's flags, and the
host in its own copy of the flags. Each end had its own predicates, and nothing checked that they agreed.

| | Before | After |
|---|---|---|
| Booleans of a holder's call, after [the rule for a silent giver](silent-giver-rule.md) | 8 | 2: `has_late_timeout`, `delays_drain` |
| Booleans of a queued call at the host | 4 | 3 |
| Flags that are kept as state | 6 at the holder, 4 at the host | 0; the 6 exist only in the frame |
| Lines outside the state machine that use those flags and booleans | 71 in 19 files | 5 in 3 files, which encode and decode the frame |
| Predicates that each end wrote separately | 4 | 0 |
| Constants | 0 | 0 |
| Source lines without tests | | 271 in the new module, and 53 fewer elsewhere |

The growth is the price of naming each state and transition. The wire is unchanged.

| Option | Result |
|---|---|
| A builder that takes its position at `.await` or `.send()` | Not built. `let first = a(); b().detach()` would change its order in silence, and a sent call could still be dropped. |
| States for an unread and a read error | Not needed. An unread error outlives the call's record, and stays in its own table. |
| One state each for a polled and an awaited call, and for a suspended and a resumed wait | Chosen. The holder learns of a poll for free, but the host only by a frame. |

**The test** sends the call at every point of every sequence of events, again after a recall, and compares what both ends derive. The existing 401
tests of the RPC layer passed unchanged at the first attempt.

**Changes of behaviour** that the table made visible:

- A cancelled call with an explicit timeout and a large payload counted progress again, so it could start after its deadline. It now keeps its fixed deadline.
- A poll after the outcome, and a second `detach` after a resumed wait, sent updates that changed nothing.

**What remains outside.** `has_fixed_deadline` and `awaits_first_update` describe what the host knows about the caller's clock and handshake, not
the caller's terms. `delays_drain` depends on the reference's confirmation.
