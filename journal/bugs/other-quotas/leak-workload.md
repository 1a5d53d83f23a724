# Shards' memory grew throughout the leak workload

**Found by** a run of `workloads/leak.toml`, whose `memory_growth_ratio` was 1.43 against a limit of 1.1.

**Method.** The workload at about a tenth of its size (100 workers, 4 shards, 15 minutes) on the 0.2.0 release, with a preloaded
allocator wrapper that counted the live blocks of each size. A shard's anonymous memory rose from 10 to 26 MiB.

| Part | Growth in 15 minutes |
|---|---|
| Blocks of 32 bytes, and one hash table | About 13,000 blocks, and 1.9 MB |
| Free memory that glibc kept | From 1 MB to between 9 and 15 MB |
| Exports, sessions and the grid's recorder | None; they followed the load |

**Cause.** The blocks were resumption tickets. A host stored one for each first message of an unknown key, and kept it for
24 hours although that peer never answered. The `half_open` workers sent about 1,000 a minute to each shard. At `max_tickets`
they would also have displaced the tickets of real workers. These small, long-lived blocks probably also kept the free memory
between them from being returned.

**Fix.** A session that ends unconfirmed erases the ticket that it has stored. Storing every ticket only at the confirmation
was rejected in [replayed-first-messages](../../decisions/handoffs/replayed-first-messages.md).

**Test.** `keep_no_ticket_for_a_peer_that_never_answers_the_response`.

**Results.** In a second run at that size the live blocks were level, but the ratio was 1.17 (1.06 in the first; both on a busy
machine). What grew was the free memory that glibc keeps after each new peak of a shard's load, to 10 MB of 26 MiB.

| Run | `memory_growth_ratio` | `reclaim_s` | Failures of healthy workers |
|---|---|---|---|
| Unchanged, seed 90211, 19 cores, at 7b5b6ea | 1.01 | 99.5: [a second bug](reclaim-after-restart.md) | None |
| Unchanged, seed 90211, 19 cores, at c39d692 | 1.00 | 90.0 | None |
| One hour at a quarter of the size, seed 41, 6 cores, at fade5b4 | 1.09 | 90.0 | None in 20 million calls and 443,000 handoffs |

In that hour a shard's mean anonymous memory was 22 MiB after 10 minutes, 28 after 30, and between 29.6 and 30.0 in the last 20.
