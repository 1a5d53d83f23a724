# Independent check

The library, its tests and its history checker share their authors' assumptions. This check was made by a model that
had written none of them, with a program on the public API and a checker that are not in the repository.

## Method

Six processes in a network namespace make random calls (up to 3 MiB; some cancelled or timed out), streams, pipelined
calls, chains of gifts, placeholders, grants, revocations, and explicit certificates that are also presented twice or by
the wrong node. They alternate between both tokio runtimes, one is `TcpOnly`, and odd seeds use small limits (4
connections, 8 handlers, 12 MiB). The lease is 3 s and `handoff_timeout` is 2 s. Up to two faults overlap, each for up to
4.5 s: kill or shutdown with restart, pause, isolation, one-way and two-way cuts, blocked UDP or TCP, resets and loss.
Each event is written before its effect, on one clock.

## Promises and counts

The promises are those of `docs/guarantees.md`, `docs/security.md` and the API documentation. The counts are from two
runs after the fixes below, with 701,532 calls, 60,730 gifts and 101 faults. Four earlier runs had 1,076,770 calls.
**No history had a violation**, and in each run every rule detected a violation that was planted in the record.

| Promise | Cases |
|---|---|
| A call runs at most once, on its object, with its true caller | 459,659 |
| A result belongs to its call, which ran | 452,597 |
| A `NotExecuted` call never runs | 231,376 |
| Reference order, without gaps | 341,228 |
| Gift order, along chains | 23,757 |
| A handoff ends in time | 58,455 |
| A call ends in time | 701,532 |
| A stream ends in time | 91,917 |
| A certificate that is presented repeatedly works once | 10,653 |
| It fails for another node | 874 |
| A confirmed reference breaks only through its grant, holder or host | 120,502 |
| Method sets, also on onward gifts and returned references | 5,567 |
| Lifetimes | 3,418 |
| No onward gifts | 1,289 |
| No call starts after `revoke()` returns | 51,470 |
| Payloads and complete streams have the sender's digest | 316,364 |
| After the faults, pipelined references work | 20,489 |
| After the faults, nothing times out or loses its session | 50,045 |
| A node's tables are empty 20 s after the load | 12 |

The demonstration's shard was killed 50 times during uploads. All 468 confirmed artifacts were intact after every
restart, and 732 interrupted uploads left no partial file. Power loss was not injected; the `fsync` order was only read.

Not checked: gaps under small limits, where any call may be refused; delay, replay and clock skew; scale. Time bounds have
1 s of slack, and are 15 s where progress can postpone them. One earlier run failed because a paused node died of a
`SIGHUP` from an unidentified source, while the run was in the background; its history had no violation.

## Findings

The histories found nothing. Every defect came from reading the code, and was reproduced before it was fixed.

| Defect | Fix |
|---|---|
| **Impersonation.** A peer that relayed another node's first message on its own connection could send packets as that node, because the connection's reader kept the peer's key. | A connection never changes its session. |
| **A wrong result.** A callee that answered a call on a promise, and then named a third host, shifted the positions: a call received the next call's result. | Such answers are ignored. |
| A giver's shutdown during a large call dropped its earlier calls and broke confirmed gifts. | Payloads end with the session. |
| A stream sent on an unresolved promise outlived a revocation. | It is a protocol violation. |
| Eight busy references kept a session's whole credit: an 8 MiB call on a ninth timed out after 10 s. | References take turns; it takes 85 to 226 ms. |
| Each packet retried every waiting reference. With 16,000, an upload took 662 to 1,141 us and a throttled call 14 to 22 us. | Only the first is tried: 95 to 261 us, and 5 to 16 us. |
| Each acknowledgement woke every blocked stream. With 12,000, a download took 2,304 us. | They wake in turn: 155 us. |
| A handshake with an unreachable host never ended while handoffs joined it, and buffered their frames uncharged. | It can be joined for one `handoff_timeout`, and is charged. |
| Unread result streams had no limit. | They have a limit and a charge. |
| A stalled resolver queued lookups without limit. | 64 run; the others expire. |
| A certificate's wormhole could have 10 MiB. | 64 KiB. |
| A refused call frame of 16 bytes caused 29,930 bytes of frames. | One frame. |

The timings are single runs on a shared machine. Each defect has a regression test, except the two quadratic costs.
Six statements in the documents promised too much, and were corrected.

The first fix for starvation let each reference keep 32 KiB before it yielded. Eight references then filled a credit of
256 KiB, so the threshold became a fraction of the credit. The price: while a large call waits, references above that
threshold wait too.

Seen in the code, not reproduced and not changed: a hostile giver can abort a large payload to break gifts that wait for
its earlier calls; decoding into `Value` takes many times the payload's size; a host that acknowledges a revocation but
never confirms it leaves `revoke()` pending.

## Review of changed tests

| Change | Verdict |
|---|---|
| The random fault test records its pauses | As strict: it records the measured pause, for the paused node only. |
| It counts a gift as confirmed if `ready()` reports a revocation or a lost session and a call had a result | Necessary, but the rule against results after a failed handoff could no longer fail there. It now also asserts that such a reference refuses calls. |
| The simulator merged short outages with crashes | Weaker: it stopped checking that objects outlive their references. Restored for runs without a crash. |
| The checker allows two-party gifts under `no_onward_gifts` | Too wide: it also let the host give to a third node. Narrowed. |
| The gap rule needs the caller's whole history | Sound: a lost record can hold the refusal. |
| The grid scores lost onward gifts, and dates a giver's kill by its log | Stricter. |
