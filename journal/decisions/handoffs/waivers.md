# Which dropped calls fail a gift

**Conclusion.** The holder tells the host which calls later gifts do not require, so a fence is a position and one bit.

## Problem

A gift must fail exactly if a call never runs whose error the program had not read when it gave. The certificate described
those calls as a range, a count of known drops and a 64-bit mask of cancelled calls, and the host merged all but its last 32
drops. Either limit failed gifts that should have worked.

The host must decide whether two sets are disjoint, and each side knows only one. That needs a bit for each call, so no
certificate of constant size is exact.

| Option | Verdict, by reasoning |
|---|---|
| A list of runs in the claims | The claims must fit a handshake's first datagram, and the host's log stays inexact. |
| The giver sends a placeholder until its cancelled calls are answered | Behind a blocked handler the handoff times out. |
| The host asks the giver when in doubt | A confirmed gift would depend on its giver. |
| **Chosen:** the holder sends a waiver for each such call | The set travels in the giver's session, and so in the wormhole. |

A waiver names the last fence that still requires the call. A later gift skips a position, so the existing wait for the fence is also
the wait for the waivers. A gift without a required call needs neither, which is its certificate's one bit.

Every `Dropped` now gets a `Decide`, which lets the host forget the drop. [Skip decisions](skip-decisions.md) rejected an exact set
as unbounded. An honest holder's credit bounds it, however, so a session that exceeds eight times that is closed. The set also
replaced the barrier of two batches.

A gift now works behind 200 cancelled and dropped calls that alternate with required ones. The model checks both directions: no gift
overtakes a required call, and none fails for another.

## How long the host remembers a drop

Unredeemed certificates take no memory, so the host cannot keep a verdict for each. It first kept 32 ranges of gifts that had to fail, and
merging older ones also failed the gifts between them.

| Option | Verdict, by reasoning |
|---|---|
| Keep every range | A long-lived reference reaches any limit. |
| Merge only ranges older than `certificate_ttl` | A gift can wait at its giver for longer before it gets a certificate. |
| **Chosen:** `Decide` states the last expiry of the reference's certificates, and the range lasts until then | Exact. An unsent gift makes that expiry infinite until the next `Decide`. |

Open: a reference that has an unsent gift at every `Decide`, such as a published one, never frees its ranges. After 262,144 drops that each
failed a gift, the next drop breaks a reference of that session with a limit error.

## Cost under overload

Ten times a host's capacity for 5 s, on a loaded machine, before callers had a [backoff](../scheduling/overload.md):

| `Decide` for a refusal that stops nothing | Before waivers | With waivers |
|---|---|---|
| Sent at once; thousands of calls handled, three runs | 39 (39 to 46) | 35 (29 to 38) |
| **Chosen:** sent with the session's next frame; five runs, under more load | 16 (14 to 20) | 19 (19 to 25) |

Only the cells of one row are comparable, and the noise exceeds the differences. A test shows that the second design sends nothing.
