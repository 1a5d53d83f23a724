# Simulation, model and fuzzing

**Conclusion.** The simulator drives the production state machine, with real cryptography.

## Problem

The promises concern rare interleavings: a reply lost just before a restart, a certificate that overtakes a handshake.
Socket tests reach only the interleavings that their author thought of, and wait for real timeouts.

## Design of the simulator

| Decision | Reason |
|---|---|
| Drive `Endpoint` directly, with real cryptography | Replay and incarnation rules live in keys and MACs; a stub would remove what is under test. A seed costs about 6 ms and makes about 140 successful calls and 90 handoffs. |
| Inject faults after a random step, not at a random time | Most simulated time is idle. Faults by step fall into handshakes and transfers. |
| Draw each feature's probability for each seed, often as zero | With grants and revocation in every seed, most failures would have an excuse. |
| Profiles that forbid failures | A history checker accepts a system that fails every call honestly. Findings 1, 2, 4 to 9, 12 and 13 below came from these profiles, none from the checker. |
| Record which operation explains which failure | A fault-free seed can then revoke, cancel and abort, and still require success of everything unrelated. |

## Findings

No seed has shown a violation of at-most-once execution, order, outcome honesty or single use in the unmodified code. (Its nodes
follow the protocol; hostile peers are left to the fuzzer and to unit tests.) All
findings are failures or stalls that should not have happened. Seeds are omitted, since each change renumbers them.

| | Symptom | Cause | Fix | Frequency |
|---|---|---|---|---|
| 1 | `InvalidCertificate` with no fault | A host gave and confirmed its own object in its first message. The holder's certificate reached the host through a third node before the handshake response, and so before the key. A stale first message could also "confirm" a reference of an abandoned session. | No `Confirm` until the session is established | 4 in 30,000 |
| 2 | A placeholder failed with `Reset` | An idle session closed although its last frames were unacknowledged. The same could lose a reply. | Unacknowledged bytes keep a session from being idle | 1 in 30,000 |
| 3 | `revoke` failed with `Idle`, and the gift lived on | The giver had released its reference, so the host saw an empty session. Found by reading, and visible in the outcome counts. | The `KeepOpen` frame. It goes with a release, so that a gift still sends the host nothing. | 34 of 220,000 revocations |
| 4 | A call timed out with no fault | Crossed TCP dials made each side abort its own and adopt the other's. The aborted dial's fixed 50 ms backoff survived, so the dials crossed again, for 30 s. | A validated connection clears the backoff | 1 in 30,000 |
| 5 | A reply was never sent, beside a working connection | A replayed datagram moved the return address, whose amplification allowance then ran out. Nothing was in flight, so no timer marked the path as blocked. | An unvalidated address yields to a validated connection | 1 in 30,000 |
| 6 | Handoffs timed out with pools of one or two connections and no UDP | Each pool was full of dials that waited in the others' accept queues, 1.5 s at a time. | If an accept waits and every connection is such a dial, one is aborted after a random delay | 28 in 30,000; 0 in 60,000 after fixes 4 to 6 |
| 7 | A stream timed out at the instant it opened | Its call came through a wormhole, and the giver's silence was counted from its last packet. | Count from the stream's start at the earliest | 1 in 60,000 |
| 8 | `NotPublished` for a valid URI | A bit flip in the first message's tag left the Noise message intact, so the host sent an authentic refusal. | A 16-byte proof of the credential inside the Noise payload; the host drops the packet if it matches | 31 in 40,000 |
| 9 | A lookup timed out with UDP blocked in one direction | The lookup was acknowledged and its confirmation lost. The holder had no call outstanding, so it never probed or fell back to TCP. | An unconfirmed reference counts as awaiting the peer | 7 in 300,000 |
| 10 | No connection with `handoff_timeout` of 250 ms and UDP blocked | The TCP fallback began at 250 ms. | It begins by a quarter of the timeout | Always |
| 11 | Eviction left certificates of released references valid | Only unreleased queues lost their retention. Found by reading. | Eviction discards the session's MAC key | Always |
| 12 | A handoff timed out with UDP blocked | A responder dialled the false source address of a replayed first message for the rest of the session. | It dials the address of the last validated connection | 1 in 1,000,000 |
| 13 | A connection kept the only slot for seconds | Turns scaled with the smoothed round trip, which delayed datagrams had raised to hundreds of milliseconds. | Turns use the minimum round trip | 2 in 1,000,000 |
| 14 | A working connection was aborted after 2 s | The packet that validated it did not count as the answer to its ping. Seen in the traces of 7 and 13. | It counts | Not counted |

## Long runs

| Commit | Seeds | Failures | Successful calls | Duration |
|---|---|---|---|---|
| `1ee7cbd` | 0 to 999,999 | 4: findings 12 and 13, and one check that ran before a due wake-up | 141,528,576 | 27 minutes on shared cores |
| `453ae64` | 1,000,000 to 1,999,999 | 0 | 141,518,916 | 12 minutes on eight cores |

The four seeds passed after their fixes. The second run had 93,865,542 confirmed references, 33,155,295 gifts made
behind unanswered calls, and 8,843,662 revocations. Later code does not pass that whole range; see the
[second check](independent-check.md#second-check).

## The failures of protocol version 4

26 of a million seeds failed. Eight of them reproduced on neither of the two commits that I tried. The others, and those of fresh seeds:

| Seeds | Cause | Fix |
|---|---|---|
| 1704938 | **A wrong answer.** A host sent `Dropped` for a call in a second copy of a first message, although the first copy had run it. The seed's caller had already left, so the report was false, but a directed test showed the error. Reading found the same in an early `Break`. | Neither is proof before the certificate is consumed. My first fix covered only unconfirmed sessions; the independent check found that a continuation's call arrives later. |
| 408493, 658364, 1095106 | A holder sent no `Accept` once its reference had broken, so the calls before the break never started. | Only a failed handoff withholds it. |
| 330219, 413086, 533426 | A call that waited for credit counted a stalled transfer as progress, and took two timeouts. | It uses that transfer's real progress. |
| 117668 | A corrupt TCP length looked like a slow packet for 29 s, since pings kept filling it. | A check byte |
| 1091907 | Round-robin interrupted a stream's repair, so a lost window took one timeout for each datagram. | Repairs go first: 0 timeouts instead of 10 in the test. |
| 185906, 587528; 372028, 524548, 532917, 728272 | By their traces: a round trip that spanned a pause; a handshake that was dropped with its placeholders | d9157c2; 2de9c39 |
| 1392106, 1604413 | An initiator dialled the false source of a replayed response. | It tries its other candidates. |
| 122780, 719942, 918763 and three more | The check was wrong: replays carry a payload through a partition. I first blamed waits for connection slots. Five of the six timed out exactly 30 s after their last progress. | Such a replay counts as possible progress of a large payload. |
| 378451, 395940, 956227, 2083880, 2319501 | The check was wrong: UDP was blocked between a caller and an undialable node, which never dials an unconfirmed source. | That caller's calls, gifts and lease may time out. |

Two handoffs in 540,000 fresh seeds of 379c3b9 timed out beside a pool of one connection (1230226, 1269760). None has in
780,000 seeds of later commits. By their traces at that commit, the pool was not the main cause. In the first, the gift of a promise waited behind
about 1 MB of calls, which reordering had slowed to 100 KB/s, as in seed 119737. In the second, a session without UDP kept dialling the false
source of a replayed packet, as in seed 1392106. No single commit has passed a million seeds yet.

## The last two failures at a5661ef

In both, a replayed datagram crossed a partition, and the call ended exactly one timeout later.

| Seed | Cause | Fix |
|---|---|---|
| 767272 | The host read a stream to its end at 4.5 s. Its `Stop` arrived at 22.3 s, and restarted the call's timeout. | `Progress` has the time of the read. In a directed test the call ends 30 s after the read, not 48. |
| 815486 | The check was wrong. An acknowledgement let the writer add 65,536 bytes, but the simulator counted only a write that was accepted whole. | It counts accepted bytes, and the seed then passes on that commit. |

Counting every such replay as progress would have passed both, and hidden the first.

## Seeds 0 to 999,999 at 20d232d

Two seeds failed. The run lacks the later fix of the pacer, 25f5785.

| Seed | Report | Cause |
|---|---|---|
| 725648 | `ReferenceOrder` | The check was wrong. A call was `Throttled`, and its process crashed 80 ms later with the `Call` alive and unread. The simulator told the checker of every other kind of unread refusal, and now of this one too. The seed then passes. |
| 119737 | A handoff timed out under `MaskedFaults` | **Open.** At 4% loss and 45% reordering, a session sent 70 datagrams a second for 10 s and never moved to TCP. The handoff probably waited behind those calls. Its outcome was honest. |

## Wrong expectations

These failures were errors of the simulator, or led to a narrower check:

- **Leaked references.** A timed-out call delivered its gifts after the application had released everything. The
  application now releases late gifts.
- **Livelocks.** The step limit counted the pings of a 2 s lease over 500 s. Delays now scale with the lease.
- **Gaps in the order.** A call was cancelled, and then refused by the host for lack of memory or by an inherited grant.
  The caller had recorded only "unknown". Returned references now tell the checker what they inherit, and the new
  `calls_refused` counter marks the seeds in which a refusal can explain a gap.
- **Corrupted TCP bytes are not always masked.** A flipped length prefix in a handshake response looks like waiting in an
  accept queue, so the handoff times out (1 in 40,000). This fault is now only in the profiles that allow failures.
- **Tiny pools can be overloaded.** Five TCP-only nodes with one or two connections and up to 40 ms of latency missed
  `handoff_timeout` (1 in 40,000 after fix 6). Without UDP and at that latency, `MaskedFaults` uses at least three
  connections; the other fault profiles keep one.
- **`handoff_timeout` of 250 ms** cannot cover a 120 ms handshake and two round trips of 80 ms, so it is at least 1 s.

## Mutations

Five removals were caught within the first 30 seeds. Removing the `NotExecuted` proof rule was caught by 1 seed in 3,000:
it needs a host that runs a first message's calls and then restarts before it answers. A fault that does exactly that
raised it to 29 in 3,000.

## Model

The first version recorded results and unknown outcomes, and had 1.1 to 7.0 million states for each mechanism. An unknown
outcome promises nothing, so it equals a holder that stops. Removing both gave 90,000 to 520,000 states, which fits the
ordinary test run, and 7.0 million with all mechanisms. The model found no error in the design. It has no sessions in
their handshake, so it could not have shown finding 1.

## Fuzzing

No target has found a failure. With AddressSanitizer and raw byte slices, the `session` target ran 176 inputs a second,
and its inputs were still under 20 bytes after 90 s. Without the sanitizer, with no length control and with frames built
from mostly small integers, it ran about 760 a second (these three changes were measured only together).

| Target | Inputs | Duration on a loaded machine |
|---|---|---|
| `frame` | 4,494,503 | 90 s |
| `certificate` | 1,427,264 | 90 s |
| `uri` | 1,416,050 | 90 s |
| `payload` | 1,132,302 | 90 s |
| `packet` | 96,137 | 120 s |
| `session` | 491,664 | 120 s, then 600 s in four processes |

These runs are short. `session` also checks only for panics, hangs and leaks: reading the code found that a hostile callee
could shift a promise's results by one call, which this target would not have noticed.

## A chain with 17 revokers

Seed 3099675 passed a reference along seven gifts with up to three revokers each, and the host refused the last one, as documented. The
check did not know that limit. It now excuses a handoff whose chain, with the calls that it depends on, has more than 16 distinct revokers.

## An early expiry between clocks of 50% and 200%

In one of 300,000 seeds a host dropped a call of 59 ms as expired after 8 ms, and a corrupt connection lost its `Dropped`. The checker saw
a call that was skipped before its deadline without a refusal. The host's clock ran four times as fast as the caller's, and its last
sample of that clock was 160 ms old, so its estimate was 240 ms ahead. Real clocks would differ by microseconds there. The call was
awaited and ended as unknown, so no outcome was false. The check is unchanged.
