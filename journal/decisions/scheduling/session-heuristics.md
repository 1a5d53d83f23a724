# The heuristics of sessions, partitions and memory

**Conclusion.** Three heuristics were removed, eight got a test, and three are undecided.

Each was switched off by itself, and the 668 tests of `tercet-proto` and `tercet` were run. A heuristic that failed no test got one
that shows its effect, or a benchmark, or was removed. `scripts/check-mutations` has a line for each new test.

| Heuristic | Tests that failed | Result |
|---|---|---|
| The sender's filter of `HostFailed` | 0 | Removed: the receiver now limits them |
| `RESUME_INTERVAL` | 0 | Removed: handlers already resume four at a time |
| The reserve for a recovered peer's payloads | 0 | Removed |
| `try_yield` | 0 | Kept: the wormhole lacks the giver's earlier call |
| Credit rank of unopened references | 0 | Kept: a fence's calls wait behind the gifts that wait for them |
| Credit rank by size | 0 | Kept: a small call waits behind a large one |
| `MAX_JOINABLE_AGE` | 0 | Kept: a later lookup does not resolve its name again |
| Extension of a handshake | 0 | Kept: a gift that joins one gets less than its timeout |
| First calls before the wormhole | 0 | Kept: the first call leaves the first datagram |
| Suspending only methods with large results | 0 | Kept: a slow reader stops its other handlers too |
| The surplus of stream memory | 0 | Kept: beside 6,000 small holders, a stream's share falls below 16 MiB |
| Credit rank of heavy references, the expectation that a callee hosts a result, `DELAY_PER_GIFT`, `SILENT_HOST_DELAY`, `MIN_REPLY_BYTES`, the suspension of handlers, a suspect peer's retention, the count of served waits | 1 or 2 | Kept |
| The run queue and the pause after a refusal | 1 and 0 | Kept: see below |
| `EFFICIENT_BUDGET_BYTES` | 0 | Undecided: 1.24 (1.05–1.27) GB/s with it and 1.25 (1.21–1.32) without, for 50 clients of 16 streams, whose budget may never be short |
| `MAX_UNCHARGED_BYTES` | 0 | Kept: 1.7% more instructions for a pipelined call, and 0.5% for a lone one |
| `prioritize`, and slower renewals of an unused session | 0 | Undecided: not measured |

2,000 clients offer a host five times its capacity, at 200 µs of work a call. Median and range of three alternating runs on a busy machine:

| Switched off | Goodput, % of capacity | Light client's p50, ms |
|---|---|---|
| Nothing | 74 (34–89) | 2.0 (1.8–36) |
| The pause after a refusal | 34 (29–36) | 52 (46–60) |
| Priority for sessions that were idle | 49 (46–69) | 479 (387–498) |
| `QUANTUM` | 35 (30–45) | 4.3 (2.4–4.4) |
| `MAX_NEW_STREAK` | 54 (52–63) | 5.1 (2.4–5.2) |

The ranges of goodput overlap, so only the light client's latency is conclusive. `MAX_NEW_STREAK` stays because a unit test shows
that a busy session starves without it.
