# A million seeds, the mutations and the fuzz targets of release 0.4.0

**Conclusion.** At 5fc6d769, 3 of 1,000,000 protocol seeds fail, and their traces show no wrong answer: each check is stricter than the guarantees (K372).
All 276 checks of the mutation script detect their mutation. Thirteen fuzz targets found nothing in ten minutes each. Earlier seeds found two defects that stay
open, K370 and K371. After 5fc6d769, `tercet-proto` did not change up to this entry, and `tercet-sim` gained one cluster test.

Everything ran at idle priority on 32 shared cores, beside builds and a CI run.

## Seeds

| Commit | Kind | First seed | Seeds | Failures |
|---|---|---|---|---|
| **5fc6d769** | Protocol | 61,000,000 | 1,000,000 | 3 |
| | Concurrent streams | 62,000,000 | 10,000 | 2 |
| | `restarts`, 4 workers | 6,200,000 | 2,000 | 0 |
| | `isolation`, `faults`, `overload`, `stampede` | 6,300,000 | 10 each | 0 |
| 00af54a5, which differs in two lines of `transfer/pacer.rs` | Protocol | 60,000,000 | 325,000 | 2 |
| 0cace30c | Protocol | 50,000,000 | 60,000 | 1 |
| | Concurrent streams | 51,000,000 | 30,000 | 6 |
| | `restarts`, 4 workers | 5,200,000 | 4,000 | 0 |
| | The other four clusters | 5,300,000 | 10 each | 0 |

The failures at 0cace30c are in [their own entry](../bugs/checker-and-tests/stall-bound-and-queued-streams.md). The others came too late for a change of code, so none has a test.

| Seed | Report | What its trace shows |
|---|---|---|
| 61689379 | `ReferenceOrder`: a call was skipped before its deadline | The host's clock runs at 200%, and the nodes were cut off from 0.09 s on. The call was made at 4.25 s and dropped at 17.51 s; the checker allows that from 19.25 s. By the offset from before the outage, its deadline was at 17.2 s, and that of the next call, which ran, at 17.6 s. Its caller already had `OutcomeUnknown`. |
| 61325227 | `CallDropped` on a confirmed reference | After a pause of 42 s, the host refused a call whose prerequisite had expired. The gift was made behind that call before its error was read, so it must fail. |
| 61809448 | The same | The same sequence. |
| 62008704 | A call stalled for 50 s, against a bound of 45 s | It was behind a detached call, which broke the reference at 50 s with a `BufferedBytes` limit. The bound counts only a wait for memory that succeeds. |
| 60085985, 62004802 | `StalledGift`; `RevocationTimeout` | K16: four TCP-only nodes, of which some have one or two connections. |
| 60280253 | `HandoffTimeout` | K371. The session was probably never confirmed, and so never dialled. That was not verified. |

Seeds 61689379, 61325227, 60085985 and 60280253 also fail at 0cace30c; the other three were not tried there.

## Mutations

The script has 276 checks of 271 mutations: 52 by a simulator, the others by unit tests. All pass at 0cace30c in one run, and at 5fc6d769 in two parallel halves
(`--restarts`, and a copy of the script without that part).

## Fuzzing

At 00af54a5, without a sanitizer, so without the limit on single allocations. Ten minutes are wall time; the slow targets got few inputs.

| Target | Inputs | Parsers added since 746687a |
|---|---|---|
| `frame` | 30,943,573 | The new frames, certificate groups, classes, timings, declared lengths |
| `session` | 41,643 | The same in a live session. It had injected only tags below 48, which omitted eleven new frames. |
| `parameters` (new) | 69,607 | Features, releases and the other handshake parameters |
| `packet` | 57,701 | The new packet frames and secondary connections, without keys |
| `state` | 1,967,789 | The state file, restore tokens, quota paths |
| `handover` | 5,018,678 | The restart record, with its tickets |
| `takeover` | 35,011,514 | The messages between two processes |
| `blob` | 5,847,671 | Piece sets, segments, locations, hashes |
| `partial_blob` (new) | 560,122 | The data and tree files of a resumed fetch |
| `shard_map` (new) | 272,531 | The stored shard map |
| `payload` | 6,834 | The prefix of `must_understand` |
| `certificate`, `uri` | 21,188,154; 19,807,778 | |

`payload` first stopped at the limit of 20 s, on an input that takes 0.5 s of CPU: it was starved. Its second run had a limit of 300 s, and reported no input of over 20 s.

Not fuzzed: the prefix of the record in systemd's store, the names of files in the state directory and the build store, a partial blob's header (which is compared, not
parsed), command-line values, and structs whose decoding serde derives, such as a blob's description.
