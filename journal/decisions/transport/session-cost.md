# The cost of a new session

**Conclusion.** Tickets spare a returning peer the public-key work.

## Problem

In a cold stampede on 112 machines, replacing X25519 with a hash took the p99 from 279 to 91 ms. The figures below are from a
shared AMD EPYC virtual machine that other builds kept busy.

## Resumption

| Step, µs; median of three runs in a hot loop | Host | Initiator |
|---|---|---|
| Roofline of a full handshake: two agreements of 29 and a key of 8.4 | 66.5 | 66.5 |
| Full handshake | 78.1 | 79.2 |
| Resumed handshake | 9.3 | 9.7 |

Both sides derive the ticket, so none is sent. A stateless, encrypted ticket could be neither single-use nor forward secret.

The fallback was the difficult part. A restarted host shares no key with the initiator, so its rejection cannot be authenticated,
and an altered copy can provoke one while the original is accepted. A new handshake would then redeem the certificate again, and
turn a result into an unknown outcome. So the full message keeps the session ID and the payload, the host accepts one first message
for each session ID, and the initiator accepts either response.

## The whole cost

`tercet-bench` with a one-core host, as medians and ranges:

| Scenario | Runs | Host µs a peer | p99, ms |
|---|---|---|---|
| `stampede`, 38cb950 | 15 | 145 (136 to 155) | 3.3 (2.7 to 13.5) |
| `stampede` | 15, alternating with those | 146 (133 to 162) | 9.0 (8.4 to 13.0) |
| `resumed` | 3 | 72 (71 to 73) | 13.2 (12.8 to 14.0) |

An earlier set of three runs had 150 against 163 µs. In a cold profile, X25519 is half of the time and the kernel 20 to 30%; no other
function exceeds 3%. In a resumed one, the kernel is half.

The p99 is worse than before, and misses the 10 ms target for resumption. In one profile the host stalled for 5 to 9 ms at a time
while the kernel cleared huge pages, and a session took a fifth more memory than at 38cb950. That is the likely cause, but it was
not isolated.

A cold handoff with one call made 54 allocations on the host and 69 on the recipient at 38cb950, and makes 41 and 52 now
(`dhat`; without spare keys, the giver, and aws-lc's own allocations).

## Tried and not kept

| Option | Result |
|---|---|
| `curve25519-dalek` 5 | 44 to 66 µs an agreement; 34 µs through its Edwards form with AVX-512 IFMA, against 29 |
| `graviola` | 29 µs |
| Batched agreements | A search of crate documentation found no binding of `crypto_mb` |
| Batches of up to 16 handshakes during a backlog, not 1 to 4 | 1,500 recipients in 200 ms, medians of seven runs: p99 from 24 to 18 ms, but the residents' from 2.6 to 6.4 ms |
| BLAKE3 in one call for short inputs | 25 ns a hash |
| One ephemeral key for a burst of responses | Not built. It would save about 7% of the host's time, but Noise forbids it. |

## First calls that do not fit

With 40 ms of round-trip time, a job took 103 ms instead of 62 if a first call had 800 bytes, because it did not fit in the first
message. A quarter of the workload's jobs have such a call. Up to ten continuation datagrams now follow the first message.

The host reassembles them before admission. Otherwise the job would start first, and the response would leave before they were read.
It waits at most 3 ms, and its response counts the continuations that it accepted. A lost one therefore costs the round trip that
every such call used to pay, and needs no retransmission logic of its own.

## Addresses

A first message went to all of a host's addresses at once, which costs a host with four interfaces four copies. A certificate now
lists the address that works for its giver first, so the others start 25 ms later, or as soon as the first reports an error.
