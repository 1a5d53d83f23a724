# Testing persistent objects

**Conclusion.** Restarts are simulated with whole nodes, and judged by the history checker. The simulator found four defects, none in
order or outcomes. Reading the code and directed cases on real processes found four more, among them the two ways to revive a revoked gift.

## Checking across restarts

An object's runs are spread over its host's histories, and a compact file keeps only an epoch for each call.

| Option | Result |
|---|---|
| The application stores an execution index with the object, and records it with each run | Not built. It needs a durable write for each call of a test, and a power loss would lose it. |
| **Order the starts of a key by their numbers, and offset their epochs** | One new event, `load`, and every rule applies unchanged. |

Two rules needed care. A call of unknown outcome may be skipped before its deadline only if a restart lies between its neighbours'
runs. And a history that a power loss has truncated may lack its `load`, so every start of the key counts, not only those that show one.

## Whole nodes

The lock, the loader and the log's task are in the driver, so the protocol simulator would miss them. A seed of four holders takes about 0.4 s of CPU,
against 25 ms there. The same program runs on real processes.

An honest holder discards its token when it hears of a revocation. A revived token therefore shows only if its holder was paused or cut
off from the revocation to the restart. These are the seeds that catch each mutation of `scripts/check-mutations --restarts`:

| Rule removed | Seeds that report it |
|---|---|
| One instance for each key; a torn append is ignored | 100 and 97 of 100 |
| A lost detached call breaks its reference; a restored reference joins its revokers | 65 of 100 each |
| The grant; its lifetime; the logged revocation; restoration itself | 51, 40, 40 and 37 of 100 |
| A token only for an open queue; none behind a transient revoker | 17 and 8 of 100 |
| A lost call is unknown; it fails its gifts | 1 of 2, and 1 of 10 |
| The logged eviction; the lock outlives handlers; the commit precedes the confirmation | 2, 2 and 1 of 100 |
| A giver's dropped entries; the horizon of revocations; that of evictions | 3, 2 and 1 of 400 |
| A failed write confirms nothing | 1 of 200; 1 of 1,700 before writes failed at 30% |
| A copy gets a new state ID | 1 of 1,700; 1 of 3,000 before the copy was older than the last process |

The lock's mutation was first not caught in 3,000 seeds, because every handler ended within `shutdown_timeout`. Some seeds now set that to 10 ms.

## Defects

| Found by | Defect |
|---|---|
| Simulator, 9 of 500 seeds | A key had two instances: its claim was dropped before the application's object. |
| Simulator, 58 of 500 | A crash during any append refused every token of the host. |
| Simulator | Renewals kept an idle session open. |
| Simulator, 14 of 500 | A revocation beyond the limit on waiters was never confirmed. It first showed as 62 stray bytes in 1 of 1,000 seeds, until the final check counted sessions. |
| Reading | A process that opens its own `lock` file loses the lock. A second start then replaced the file to which the first appended. |
| Real processes | A copy made of hard links, or a restored backup, revived a revoked gift. |
| Real processes | One object's load waited 7.8 s behind another holder's 5,000; it now waits 5 ms. |
| Real processes | One peer's revocations overflowed the log, and refused all others' revocable tokens. |

All are fixed. The simulator also showed an older defect: a recipient reported its giver's shutdown as its own.

After the fixes, one of 18,000 seeds (5,000 with 20 s of load, the others with 8 s) failed, through a false report of the checker: a caller was killed before it read a refusal. Such a skip now
needs only the host's count of refusals. Six runs of 30 s on real processes passed.

These cases passed on real processes: a kill at each `fsync`, `rename`, `fdatasync`, `pwrite` and `bind`; injected I/O errors; a full and a read-only
file system; 411 bit flips and truncations of the file; a paused predecessor; another key; expired tokens; `peer_filter`; release 0.3.0 as holder,
giver, revoker, relay and rolled-back host; and seven changes of a DNS name. A backup that `cp` writes over `state` in place, from the same start of the host, still
revives what was revoked since.

**A wrong guess.** The first directed cases stopped the holder with SIGSTOP during the revocation, and all passed, even the copy of hard links. The
holder found the `Break` frame in its socket afterwards, and never presented its token. The host must restart between the stop and the revocation.

## Time to restore

From the successor's start, which takes 5 to 8 ms, to the last result of calls that were waiting. These are release builds on loopback, on eight cores
of a shared machine, with a Python host. Most of it is the holder's interval between pings.

| Holder | Each run, in ms |
|---|---|
| Python, one reference | 373, 172, 74 |
| Python, 1,000 references | 375, 255, 45 |
| Python, 1,000 nodes in one process | 867, 603, 488 |
| `tercet call`, which takes 17 ms without a restart | 318, 57, 53, 69 |

In Python, `host_persistent` takes 34 to 38 µs against 19 to 22 for `host`, and a load through a `def` loader 113 to 117 µs.
