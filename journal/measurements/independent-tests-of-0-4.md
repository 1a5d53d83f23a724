# Independent tests of release 0.4.0, and of its first fixes

**Conclusion.** Three models that read the code behind single promises found 29 further bugs of 0.4.0 within 45 minutes. A recorded load of 5.2 million calls found none that was new and traced.
New testers of the fixes then found bugs in every area, so each fix needs one.

## Release 0.4.0 (8a2dc69c)

| Part | Finds | Worst |
|---|---|---|
| Calls, gifts and replica sets | 7 | A gift of a promise panicked its recipient; a takeover moved keys to another member |
| Gateway, workers, Python and the command | 13 | Ctrl-C ended a truncated message stream as complete |
| The operator's procedures, and the history checker | 9 | The documented removal of shards lost blobs without a fault |

The recorded load had 52 runs with 57 rules: 5.2 million calls, 2.3 million gifts, 263,881 streams and 2,168 faults. No call ran twice, out of order, or after `NotExecuted` or a revocation.

| Violations | Assessment |
|---|---|
| 75 | The symptoms of known bugs |
| 3 | False alarms on revoked references |
| 174 | Calls that started over 2 s late on saturated cores; not traced |
| 10 | `AlreadyRedeemed` around takeovers that timed out, and a partition; not traced |
| 2 | `CallDropped`; not traced |

## The fixes

| Area | New bugs | Held |
|---|---|---|
| Python and the command | Six regressions of the Python package, one of which lost buffered writes | The command |
| Files and blobs | Three regressions: two waits, and CPU time | Meshes, partial files and trees beside 0.4.0 |
| State directory and restoration | A crash of 0.4.0 after a rollback made the next upgrade lose its references | Two recorded loads with 201,000 calls and 290 faults |
| Build cluster | Five, of which the worst stopped all writes after a dead shard's removal | Upgrades from 0.4.0 and rollbacks under load; `abandon` under load |
| Paths and takeovers | Two regressions, both waits | Loss, a paused holder, and a takeover in a one-way partition |
| Calls and classes | Two more ways to lose a pipelined write, one fixed (K611 is the other), and a regression (K612) | 1,000 pipelines with 0.4.0 in each role |

The fixes of these finds have had no further tester.

At a8fc3323, a call takes 57,695 instructions (+1.4%) and a handoff 173,256 (+1.9%). A cold `.ci/run` takes 21 minutes instead of 16; its longest step, `check_release`, now includes the shard map's model.

## Leads that nobody has tried

- A loader's detached, endless call may block its load for ever. A load that just exceeds `call_timeout` may be unloaded after each attempt.
- `ReplicaSet::call` may wait its whole timeout on a crashed persistent member.
- A revoker that is bound to a promise's unrelated callee may fail for good.
- A publication's `lifetime` restarted at each lookup, and a reference that a host passed to a callback escaped the grant; each was seen once.
- The gateway merged duplicate directory names, and refused a linked working directory; each was seen once.
- An old shard's URI may reveal the new URIs through `exchange_map`, which would defeat a replacement of keys.
- A blob's peer may ignore exclusions if its fetch started on an unresolved promise.
- `multiprocessing` children may skip the exit's wait for methods.
- `tercet call` may exit with 0 if the holder of a `$blob` is lost before the first poll.
- `discard_record` does not synchronize its directory, and concurrent pulls of one digest may race for their file.
