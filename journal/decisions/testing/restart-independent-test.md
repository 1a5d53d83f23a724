# The independent test of planned restarts

**Conclusion.** No case gave a wrong answer or revived a right. Three failed a gift or delayed a restart, and are [fixed](../../bugs/restarts). K237 remains, and the two long stops
of the full-size run were not reproduced.

## Directed cases

They are `restart_races`, `restart_replays` and `restart_faults` of `crates/tercet/tests/persistence`.

| Case | Result |
|---|---|
| Gifts behind detached calls, of promises, lazy, revoked and presented twice; over UDP and TCP; across restarts with and without a record, on 1 and 2 partitions | Each call ran once and in order |
| Every recorded datagram is replayed to three successors | No call ran again |
| An eviction at each step | It held, or reported that it was not written |
| SIGTERM at each step; a holder that is paused, or shuts down during the pause | No call failed |
| Calls and gifts behind an interrupted handler | None ran |
| A grant's methods and lifetime across three takeovers | Kept |

## Both releases in one grid

The grid of 0.3.0 was built against this release's library, and its launcher started that for odd generations and the 0.3.0 binary for even ones. Each of 40 workers, 8 shards
and 2 schedulers was drained and upgraded, and then rolled back. One run checked 201,235 calls and 3,575 gifts: no violation, and no unaffected call failed. The new nodes were a debug build.

## The stops of 372 and 611 ms

Their log was not available. In 200 and 300 restarts with `mode = "restart"`, of 200 and 100 shards, the longest stop took 8 and 23 ms, in proportion to the sessions.

**A guess that was not confirmed.** The predecessor unlinks its Unix socket before it unlocks the directory, so a busy disk could delay it. Under `strace`, no
`unlink` or `bind` of the first run took over 18 ms, and 2,618 of each took at most 0.1 ms beside five `fsync` calls a second. The code is unchanged.
