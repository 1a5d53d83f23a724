# Handshakes and sends on other threads

**Conclusion.** Bursts of handshakes run on other threads.

**Problem.** The p99 job took 8 ms in `peak` and 89 ms in `wide`. A system call trace of one worker showed why: 230 first
messages, 230 responses and about 600 sends of 35 µs each, all in series.

**Faster X25519 first.** aws-lc takes 26 µs for an agreement and 8 µs for a key. curve25519-dalek takes 63 µs, or 55 µs through
Edwards form. A search found no well-kept crate with batched X25519. One agreement instead of two would give up forward
secrecy or the proof of the recipient's key, so the handshake stayed.

Medians of three alternating 12 s runs on a separate machine. Bold ranges do not overlap.

| Change | Peak p99, ms | Wide p99, ms | Stampede p99, ms |
|---|---|---|---|
| Jobs on the blocking pool, in batches on one core (859687a) | 7.1 to 5.9 | **57 to 34** | 115 to 12; residents **1.0 to 5.4** |
| The assignment before the giver's other datagrams (4936090) | no gain shown | 35 to 34 | |
| Spare ephemeral keys (389878a) | 5.9 to 5.6 | | 6.0 to 10, noise |
| Socket before handshakes, cheaper hashing (2a589ed) | | | 15 to 12; residents 7.6 to 2.6 |
| Threads started with the process, parts of 16 (9104a1e) | 5.6 to 5.3 | 28 to 26 | |

The machines' speed drifts by more than most of these gains. Giving each worker, or each 300 ms, another variant within one
run removed that. Medians of such runs, in ms:

| Variant | 28 references | 470 references |
|---|---|---|
| The worker's part with 0, 1, 2 and 7 cold threads | 3.6, 2.8, 2.7, 2.7 | 34, 21, 18, 16 |
| The whole job without and with a polling thread (2936c3b) | 2.69, 2.57 | 21.5, 19.4 |
| The worker's part without and with a larger glibc cache and no trimming | 3.7, 3.4 | 17.6, 16.8 |

**Wrong guesses.**

- The glibc settings seemed to give 23% in separate runs. That was drift, and they were dropped.
- The kernel seemed to pack threads onto few cores. All cores were equally loaded; a cold thread costs its starter 0.2 ms.
- Spare keys first grew with a host's sessions, which broke the 3 KiB of an idle session. They are now a setting.
- Batches of 16 handshakes helped the plain stampede, but with downloads the residents' p50 rose to 800 ms. A host with a
  backlog now admits one at a time (a51944a), which gave 6 ms.
- Omitting retry packets for queued recipients (df10579) showed no gain, and 12% of 19,800 recipients then timed out after
  dialling. It was reverted (537fe9d).
