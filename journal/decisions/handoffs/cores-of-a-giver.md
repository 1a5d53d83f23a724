# A giver on several cores

**Conclusion.** Passing the partition's lock on between two datagrams, and dialling from all partitions, let four cores send 2 to 2.5 times the
assignments of one. With 32 gifts in each, four cores were slower than one until idle references published their fences. They now make 1.7 times the handoffs of one; the target is 3.

## Problem

A scheduler on four cores issued half the handoffs of one core, and used under two of them. Its tasks run on any thread, and lock the partition of the
worker that they call, and that of each reference that they give. A driver held its lock for 32 datagrams or more, so a task slept, and with it every other task
and driver of its thread. Every session that the program started was in the first partition.

## Changes

- A thread spins for up to 30 µs before it sleeps on the lock, and the driver lets it go first between two datagrams or events (`partition_lock.rs`).
- A message locks each partition once for all its gifts, and its own twice instead of twice for each (`payload/lent_gifts.rs`).
- Once a partition has 256 sessions, `connect` and `redeem` choose the partition by the host's ID.

## Measurements

One scheduler keeps 256 assignments in flight to 2,000 workers, with references to 400 shards. The machine was shared. In a trace, each thread of the
scheduler was off its core for over 3 ms about 100 times a second, which is 40% of the time, and about one tick of the kernel each time. We assume that it waited
behind idle-priority compilers. Results for four cores therefore varied by a factor of three, and the ranges overlap. Pinning the threads, in up to two runs of a row, did not help. They need a repetition on an idle machine.

| Thousand assignments a second | No gift | 1 gift | 32 gifts |
|---|---|---|---|
| One core, three runs | 40 to 48 | 31 to 41 | 11 to 13 |
| Four cores, 746687a, three runs | 63 to 147 | 30 to 69 | 5.7 to 6.7 |
| Only the gifts in batches, five runs | 52 to 146 | 33 to 57 | 6.3 to 9.8 |
| Also the lock, five runs | 60 to 229 | 39 to 117 | 5.0 to 10.9 |
| Also the dials, six runs | 67 to 176 | 48 to 100 | 4.4 to 9.7 |

Two later runs of the final code had 40 and 130 with one gift, beside 49 and 65 on one core, and 7.4 and 11.6 with 32 gifts, beside 17 and 20.

If the scheduler dials its workers, three alternating runs do separate the variants:

| Thousand assignments a second | No gift | 1 gift |
|---|---|---|
| One core, one run | 66 | 57 |
| Four cores, dials from the first partition | 45 to 62 | 44 to 45 |
| Four cores, dials from all | 76 to 146 | 63 to 106 |

Two nodes on four cores each made as many calls with the new lock as with the old one, with 1 to 256 in flight.

**What spreading costs.** Each partition orders only its own transfers. In `calls_keep_their_priority_on_a_long_path`, the median call took 606 ms when ten sessions
were divided among three partitions, and 399 ms in one. A gift of a local object also travels as a placeholder if it crosses partitions. So a node with few sessions does not spread them.

## What the lender's lock cost

With 32 gifts, a handoff costs 2.6 µs on one core and 7 to 8 µs on four. In the profile, spinning has a fifth, and the allocator a seventh, since one thread frees what another allocated.
The rest is the same code with cold caches: the lender fences the gift and computes its certificate, the sender adopts and encodes it, and a message releases it at the lender. Four threads that
do all their work under four locks, chosen at random, are busy for at most two thirds of the time.

A certificate would have to be computed by the sender, from a shared copy of the key, route and fence of a reference that has no call under way. The lender must withdraw that copy before each call,
refusal, break, release and drain report, and take over the gifts that were made from it and not sent yet. Serials need one shared counter, since a gap makes a draining host wait for its expiry.
One certificate for all of a message's references to a host changes the same code, so we left both to one redesign.

## Gift sources

That redesign is `holder/gift_source.rs` and `signer.rs`. A session's key, serials and estimate of the host's clock are in a shared `Signer`. From its second gift on, a
reference has a `GiftSource`, in which it publishes its fence while it has no call under way. A gift locks that source when it is made, and again when its sender signs it.
The substitute references at the sender are gone.

- **No generations for the counts.** Shared gifts have unconditional fences and no revokers, so they are interchangeable. A withdrawal turns the source's count into handles,
  and a gift that finds the count at zero releases one of those.
- **The sender signs, when it sends.** Signing when the gift is made needs the recipient, wastes a serial if the call waits, and moves 376 bytes between threads. Sharing only
  for calls that leave at once was rejected too: a later call can take the credit first.
- **The host's clock.** The signer's estimate follows each bookkeeping of the session, and is not used once it is 500 ms old. So a giver that rarely gives still goes through the partition.

| 32 gifts an assignment, 1,000 workers; thousand handoffs a second | One core | Four cores | µs a handoff on four |
|---|---|---|---|
| Before, three runs | 373 to 411 | 253 to 333 | 7.6 to 8.1 |
| Gift sources alone, one pair beside 314 and 229 | 338 | 583 | 3.9 |
| With fewer allocations, six runs | | 543 to 686 | 3.8 to 4.0 |
| The driver also passes the lock on between two queued calls, six runs alternating with those | | 538 to 1,010 | 3.5 to 4.2 |
| Final, three runs alternating with the first row | 439 to 465 | 733 to 835 | 4.1 to 4.2 |

With one gift, four cores made 70 to 114 before and 99 to 120 after, and one core 38 to 43 and 44 to 52. Spinning for 200 µs instead of 30 gave 504 and 679 beside 662 and 831, and was not kept.
The machine was shared. On an idle AMD EPYC machine, one core went from 424 to 466, and four from 376 to 783.

## What stands in the way

A handoff still costs 2.2 µs on one core and 3.5 to 4.2 on four, which limits the gain to 2.5. In the profile of four cores, spinning has about 14%, since the driver signs and encodes
under its partition's lock while tasks on other threads submit to it. The three mutexes have 5%, and the allocator 11%. A task would have to run on the thread of its callee's partition,
which tokio does not offer.
