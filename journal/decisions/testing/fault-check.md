# The independent check of restarts, releases and blobs

**Conclusion.** At `5fc6d769`, 22 runs with 1,478,096 calls and 1,147 faults had no duplicate, wrong order, wrong object, false outcome, revived right or corrupt byte. Five of them
failed one rule, with 127 timeouts while their processes had no CPU time; with CPU time, the same seeds passed. Four lesser defects are now K390 to K393.

A model that wrote none of the library made this check. It is [`fault-check/run`](../../../fault-check/README.md), and grew from the program of the
[earlier checks](independent-check.md), which had no persistent object, takeover, second release or blob.

## Promises and counts

| Commit | Runs | Calls | Violations |
|---|---|---|---|
| `7ef2e733` | Each of the 11 scenarios once | 914,885 | 0 |
| **`5fc6d769`** | Each twice, at the lowest priority beside a load average of up to 150 | 1,478,096 | **127** errors without a cause, in five runs |
| `5fc6d769` | Those five with the same seeds, on two cores at normal priority | 304,818 | 0 |
| `5fc6d769` | `takeovers` twice more, likewise | | 0 |

The 127 were timeouts and their consequences. During each of those operations, a process of a node on which it depended had measured at least 6.2 s of its own stalls. The rule does not excuse
stalls, and was not changed. The counts are those of the 22 runs.

| Promise | Cases |
|---|---|
| A call runs at most once; on its object, with its true caller | 1,478,096; 1,325,526 |
| A result's call ran once; `NotExecuted` never runs | 1,169,933; 106,052 |
| Reference order; gift order, along chains | 1,325,526; 1,191,133 |
| No detached call is skipped; no gift passes a dropped call | 12,403; 10,603 |
| A handoff, a call and a revocation end in time | 224,592; 1,164,669; 56,570 |
| A certificate works once; only for its recipient; it expires | 7,158; 4,417; 74 |
| No call starts after `revoke()`; after `Failed`; after its deadline | 175,637; 40,542; 716,471 |
| A grant's methods, lifetime and ban on onward gifts hold | 11,206; 21,236; 1,755 |
| A stream is whole or fails; a revocation fails it | 114,332; 8,105 |
| A reference to a persistent object survives its host's faults | 8,413, and 51,921 calls ran on restored references |
| A persistent object has one instance; a successor waits for its predecessor's handlers | 11,070; 582 |
| An ordinary object ends with its process; no evicted reference is restored | 296,104; 92 |
| A planned restart fails no call | None in those runs, since the rule skips a host that has interrupted a call; 19,274 at normal priority |
| A fetch delivers the blob's content; a restart only delays it; none starts after `revoke()`; a failed save leaves no file | 15,542; 2,999; 1,009; 1,678 |
| Every error has a cause | 188,926 |
| No panic, and empty tables at the end | 22 runs |

The faults were 171 takeovers, 110 more with a killed or paused side, 140 restarts, drains and shutdowns, 85 kills, 50 upgrades and rollbacks, 48 emptied or restored state directories,
22 evictions, 9 pauses and 512 network faults.

Not checked: traffic classes, peer filters, clock skew, power loss, limits on memory, when a peer is suspect, a revoked recipient's access to other recipients'
copies of a blob, Python, `tercet-build`, and the user's scale.

## Can the rules fail?

Each run of the command alters a recorded history once for each of the 51 rules, and each rule reports its violation. That says nothing about whether the load
reaches a defect. So eight were planted in the library, and each ran one scenario of 40 s.

| Defect in the library | Violations with the first load | With the final load |
|---|---|---|
| A token is accepted despite a logged revocation | 6, and 0 with another seed | 1,294 |
| A token is accepted despite a logged eviction | 93 | Not repeated |
| A restored reference loses its grant | 179 | Not repeated |
| A restored reference loses its revokers | 67 | Not repeated |
| A holder transmits during a suspension | 2 | Not repeated |
| A reference is restored behind a lost detached call | 0, and 18 and 54 with another seed | Not repeated |
| A restored backup keeps its state ID | 0, twice | 260 |
| An inherited certificate works twice | 0, twice, in a scenario without second redemptions | 1 |

The first load had chains of hundreds of gifts, nearly all of which were revoked already or had a revoker that does not survive a restart. The final one also gives fresh
references, keeps calling them, delays redemptions, and cuts two holders off before a kill, so that they miss a revocation. Four control runs of that build had no violation.

The rules reported four things that were their own mistakes, and were corrected. Release 0.3.0 prints the ID of a persistent object differently. A blob in a result inherits the
called reference's grant. A lost detached call breaks its reference with the session's error, not `CallDropped`. A confirmed gift that still waits for its giver's calls does not survive a crash.
The rule of survival also exempts K390 and K392, which it found.

## Findings

| Finding | Evidence | Status |
|---|---|---|
| A planned restart fails the withheld calls before a refused detached call | 1 reference in the first run; then a directed case | K390. The outcome is a true `NotExecuted`, on a reference that is already broken. |
| A handler's spawned task waits for the next handler if that blocks | 20 of 20. Controls: 0 of 20 if the first call is awaited, and 0 of 20 for a suspended handler. | K391. `has_woken_task` covers only the library's wake-ups. Covering handlers would cost a spawn for each call. |
| A large result that a restart interrupts reports a broken reference, which is restored | 2 references in 169 faults of `rapid`; then a directed case | K392. `SessionEnded` would also fail the later gifts, although the call ran. |
| One caller's own congested link starts the schedule for a lone download | Between namespaces, 2.07 to 2.57 GB/s in each second of 3 runs. Controls: 2.61 to 2.95 with that link healthy, and 2.37 to 2.88 without the caller. Four further runs, two of them such controls, were disturbed by other load and fell to 0.7 or 1.2. | K393 |
| Two wake-ups in `send_output` did not set `has_woken_task` | Reading | Fixed in `ea1a4c92` |
| The watchdog no longer replaced a driver that a peer filter blocks | Reading its change | Fixed in `d883ddb0` |
| The guarantees omitted that a restart ends the host's calls to its own objects | Runs | Listed |

Reading found no wrong answer in the last changes to inherited certificates, successors, the revocation log, reserved results, deferred handshakes, the backoff of classes,
or the build cluster's lookups, handover and reused inputs. Those had no directed case beyond the scenarios.

## A disk that is rolled back

It revives revoked gifts whose tokens have not expired. Take a gift whose holder is cut off and whose giver dies after time t. In one history the host loses power at t. In the other,
the giver revokes the gift after t, and the disk returns to its snapshot of t. The successor, its disk and the holder are in the same state in both. So a design either revives the gift in the second, or
refuses every revocable gift after a crash unless its giver confirms it, which gives up promise 4. Only a witness outside the disk could tell them apart. `docs/persistence.md` said
so, but the table of exceptions in `docs/guarantees.md` did not. It does now.

## The stops of 372 and 611 ms

They remain unexplained.

| Guess | Result |
|---|---|
| A handler keeps the state directory locked | It does. All 14 stops of one run that took over 50 ms, up to 485 ms, ended within 0.5 ms of a handler of the host's own call, for which the suspension does not wait. But the grid's handlers sleep for at most 10 ms. |
| The last packet waits behind a stream in a full socket | No: at most 2.2 ms in 24 stops, also at 20 Mbit/s and with a paused reader. |
| Unlinking the socket waits for a busy disk | Not seen: at most 2.2 ms in 2,052 calls, while `fsync` took up to 117 ms. |

## Changed tests

| Change | As strict? |
|---|---|
| `unread_streams…` has 14 and 6 MiB, not 16 together | Yes for the streams that it names, whose bound fell. The sum is higher. |
| `calls_of_a_burst…` has 2 s, not 50 ms | Yes. A timeout that did not reach the host would still outlast the 20 s of the later calls. |
| `one_shard_with_an_earlier_map…` accepted a found blob | No: it then checked nothing. `f1f34da8` also looks up a blob that was never uploaded. |
| The simulator counts a stall from the last admission of a payload | No: one on any node excused a call between two others. `43539394` counts only those of the caller and the host. It also counts from a replay through a partition and from a confirmation, which is looser, but each restarts a timeout by design. |
| The grid's tests of the breakdown bounded only the delayed phase | No: half of a pause could count as `fence`. `7f18aa73` bounds that phase again. |
| Longer timeouts in the tests of the grid and of blobs; fixed addresses; a stepped clock for idle sessions | Yes. The fleet's tests accept a run that is void only for lateness. |
| A test of suspicion on a long round trip was deleted | The simulator has the case with a tighter bound, but not on real sockets. |
| A restore in place accepts the replacement as well as a miss | It admits no wrong answer, but such a run does not show the restore. |
| A simulated stampede dropped 2.0%, at a limit of 2% | The test is unchanged, and `1563ee38` changed the pacer. That one seed chose the new factor. |
