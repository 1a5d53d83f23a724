# Shards connect to one another on demand

**Conclusion.** Closing a shard's unused connections cuts the CPU time of 400 idle shards from 5.3 to 1.5 cores. A write between two shards without
a session then pays for a handshake. A slow run of uploads did not recur.

Each shard had a `ReplicaSet` of all others, so 400 shards probed 160,000 sessions. `connection_pool.rs` releases a connection after 15 to 30 s without a call.

These are single runs of 400 shards on 16 reserved cores, with their files in memory, while the rest of the machine was overloaded. The load is `examples/storage_load.rs`.

| Measure | Permanent | On demand |
|---|---|---|
| Idle cores, in periods of 10 s | 5.4, 5.2 | 4.6, 6.1, 6.0 and 2.4 while the sessions of the catch-up last; then 1.5, 1.5, 1.4, 1.5 |
| One upload at a time, median | 5.4 ms | 8.4 ms |
| Uploads a second, 32 at once | 1,381 | 1,771 |
| Record writes a second, 32 at once | 837 | 1,308 |

A change of the map still has each shard call every other.

## The slow uploads

Of four earlier runs of 20,000 uploads on 12 shards, one had timed out and one had reached 525 a second. Ten more runs on 8 cores showed neither:
1,876 to 3,060 a second in memory with permanent connections, and 2,192 to 2,661 on the disk with the pool. In the latter, the shards used 4.3 to 5.0 cores,
and a plain write with two `fsync` calls beside them took 2.0 to 2.7 ms. The cause remains unknown. That disk was shared with compilers, and an upload waits for four `fsync` calls in turn.
