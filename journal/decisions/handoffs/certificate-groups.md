# Certificate groups

**Conclusion.** A message's certificates for one host share their common fields and one `Redeem` frame, but each keeps its own MAC. With the other changes below, a job
with ten references on each of 400 shards takes a fifth less time. Jobs with one reference on each shard gain nothing, and every target is missed.

## Problem

A job with 4,000 references took 48 ms on open sessions, against 2 ms for plain UDP. Each reference repeated the IDs of the host and the recipient, the addresses and
the dates, in the assignment and again in its `Redeem` frame. [The stages](../../measurements/time-of-a-wide-job.md) run in series.

## Options

| Option | Result |
|---|---|
| Shared fields, and a MAC for each member | Chosen. A member is an ordinary certificate, so the host, the handshake's credential and the models have no new rule. |
| One MAC for the group | Not built. BLAKE3 has a tenth of the giver's samples, which is 0.7 ms of the job, and 2% of the hosts'. A lazy member or a repeated presentation would have to present the whole group, and a handshake would need a second kind of credential. |
| Redeeming parts of a message as they arrive | Not built. The transfer takes under 1 ms. Overlapping the giver's 7 ms needs datagrams to leave while it holds its lock, and a `Redeem` that leaves before its call doubles the datagrams to each shard. |
| One frame for many confirmations or releases | Not built. Those of a session already share a datagram, and have about 12 and 7 bytes. Their cost is the table entries, which each gift keeps. Releases follow the job. |

The expected delay grew by 20 ms with each gift, which would have made it differ between members. It now grows once for each recipient, which needs one handshake.

## What each change gains

The machine was shared, and its speed varied by more than most gains, so the instruction counts decide. They are for one of 400 references to one host, with its call,
on all three nodes.

| Change | Instructions | Allocations | 4,000 references, warm, in ms |
|---|---|---|---|
| Before | 60,500 | 25.5 | |
| Groups | 52,600 | 21.0 | 64 to 51, one pair |
| [Gift sources](cores-of-a-giver.md); inline addresses; one call of BLAKE3; no second buffer for a small byte string | 50,900 | 18.3 | The sources alone: 43.3 to 43.1, with the giver's µs for a gift from 2.4 to 1.9 |
| New timers wait in a queue; a reference's only call is inline | 49,600 | 17.2 | 50 to 64 against 45 to 74, four pairs |
| One check of the capacity for each integer | 4,646 against 4,699 in that function, for a lone handoff | | Removed by "Encode an integer byte by byte again" |

The third row includes unrelated changes, among them persistence. The fourth also took a lone call from 56,900 to 56,300 instructions, and a pipelined one from 19,900 to 19,200.

| Medians and ranges of three alternating runs, in ms | Before | After | Target |
|---|---|---|---|
| 32 references on 32 shards, cold | 6.3 (6.1–6.6) | 6.3 (6.2–6.4) | 4.8 |
| Warm | 1.48 (1.43–1.74) | 1.44 (1.38–1.51) | 0.95 |
| 400 on 400, cold | 65 (61–70) | 62 (53–65) | 52 |
| Warm | 10.6 (10.3–11.3) | 10.7 (10.4–10.7) | 4.5 |
| 4,000 on 400, cold | 110 (110–110) | 96 (90–96) | 60 |
| Warm | 48 (45–50) | 39 (38–39) | 13 |

Under heavier load, four runs of the last row gave 61 to 80 before and 45 to 74 after. On an idle AMD EPYC machine, three runs gave 47 and 36 for that row, 99 and 91 cold,
and 12.3 and 12.2 for 400 warm references.

Through Python, with 32 shards, the interpreter has most of the time. In three runs, 400 references took 9.6 to 15.7 ms before and 10.9 to 14.2 after, and 4,000 took 94 to 107 and 85 to 107.

## What stands in the way

- **One reference for each shard** costs a datagram in each direction. The kernel has 31% of the worker's samples, and the rest is the flat path of a packet.
- **A lone handoff** takes 177,000 instructions, as before. Two calls take 112,000 of them, and it has a fifth datagram. The functions that sign, encode, present and verify a certificate take under 10,000.
- **Many references for each shard** cost the worker 10 µs each with their release, in about ten passes that exceed its cache. The target leaves 3 µs for the giver and the worker together. It
  needs a call on several references as one operation, with one record, one frame and one event, which is a new interface.
- **Cold jobs** need 39 ms of X25519 on one core. With three cores, offload threads already take 400 references from about 88 to between 41 and 54 ms, under the same load.

A search again found no well-kept crate with a batched X25519. curve25519-dalek 5 has an AVX-512 backend, through the Edwards form. It took 41 to 42 µs for an agreement, beside 42 to 45 for
aws-lc, and only with compiler flags that a library cannot set. Without them it took 62 to 65.
