# Secrets

**Conclusion.** Secrets come from no generator in the process.

## Problem

An outside check of 38cb950 found that secrets came from `rand`'s generators. Each fault was reproduced on that commit:

| Fault | Result |
|---|---|
| `NodeKey.generate()` in two forked Python children | The same node ID |
| A call with a timeout of 0.2 s on an inherited reference | No outcome after 3 s, and the parent could not bind its port again |
| Four forged first messages ahead of each real one, with a valid certificate | No session in 20 attempts |
| One `Retry`, replayed every 300 ms | No retransmission in 8.7 s |

## Decisions

**No generator for secrets.** A generator that erases its key would survive a core dump, but still needs fork detection. A
request to the kernel takes 0.44 µs, against 78 µs for a handshake. Spare keys outlive a fork, so they carry a process ID.

**Noise without `snow`.** Its `HandshakeState` has no erasure, and its chaining key gives every key of the session, which would
have made a ratchet pointless. The symmetric state is 100 lines over the `hkdf` crate, and a test compares its messages and
secrets with those of `snow`.

**Secrets live in a box of their own.** `Zeroizing` erases only the last location of a value. A secret that passes through a
job, a queue and a hash map would leave a copy in each.

**The ratchet follows time as well as packets.** A worker's session may never send 2^20 packets. The sender skips to the next
epoch's first packet number, so there is no key-update frame.

**A thief is recognized by the key that its first forgery made the host compute.** Counting slots by source address fails against
a spoofed address, and dropping the limit lets a thief fill its giver's queue. After one forgery the host knows the pair's
pre-shared key, and opening a first message with it needs no public-key work.

## Checking the erasure

A temporary test recorded 640 ephemeral keys, agreements, chaining keys and session secrets of 60 handshakes between 20 pairs.
It dropped the sessions, and searched the process's writable memory.

| Build | Found, besides the 20 live tickets |
|---|---|
| Erasure on the heap only | 3 |
| The stack is also erased after each step of a handshake (0.14 µs each) | 1 |

The last one was a session secret, most likely left by the last derivation of a packet key, which now erases its stack too.
The scan was not repeated after that change.

## Forked Python children

Every native object remembers how many forks preceded it. A child neither uses nor drops an older one, since a thread that no
longer exists may hold its lock. Close-on-exec does not help a child that never calls `exec`, so the package records the inode
of each socket, and the child closes the descriptors that still match.
