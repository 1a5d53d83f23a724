# References that survive their host's crash

**Conclusion.** The holder keeps a sealed token, and the host stores only revocations and evictions. A reference stays confirmed while it is
restored, and one handshake for each host restores all that a partition holds. Log entries and tokens are ordered by counters, not by time. A
persistent handoff takes 3.4% more instructions than another, and writes nothing.

## Problem

A restart broke every reference. A rolling restart at peak reissued 3,302 jobs, and a worker whose scheduler had died could not go on at all.
Logging every call, as Waterken does, puts a disk write on each. Logging every handoff puts one on the main job's critical path.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What admits the handshake? | The token itself: up to 1.7 KB with the largest grant and 16 revokers, which exceeds the first datagram. A small credential for each session. | The credential. It also serves a giver that holds only revokers. |
| When are tokens presented? | In the first message, which saves a round trip but can be replayed, and is rebuilt for each attempt. After the handshake. | After. An attempt costs the same for one reference and for 60,000, and no rule about replays is needed. |
| A new reference state? | A state between unconfirmed and confirmed, which each `match` must learn. A flag on a confirmed reference. | The flag. Truncation, `ready()` and breaks needed no change. |
| Positions | Rebase the calls and fences to 0. Keep them, and let the first frame be a `Skip`. | Keep them. Unsent gifts and prerequisites stay valid. |
| Identity | A separate stable ID in the token's frame, which changes `object_id()` between a certificate and its confirmation. A stable object number. | A 63-bit keyed hash of the key as the number. Certificates, `Hosted` and 0.3.0 givers carry it unchanged. |
| A revoker's name | Its original session and number, which needs a list of sessions and a new frame. The giver's ID, incarnation and partition, and the number. | The latter. An ordinary `Revoke` in any session with a successor works. |
| The token's cipher | A MAC only, which shows holders the object's key. AES-GCM with a counter, which processes cannot share. AES-GCM-SIV. | AES-GCM-SIV |

## What the first design got wrong

- **Purging by the wall clock revives rights.** A token issued under a clock that is ahead outlives an entry that was written under a
  correct one, even with a high-water mark. A cut-off of an eviction by time of issue fails in the same way. Tokens and entries now carry a stamp
  of generation and sequence. Dropping an entry raises a horizon, so the limit fails closed by the same mechanism.
- **A torn append.** The first version could not tell an interrupted append from a damaged, confirmed block, and refused every token. In the
  simulator, 58 of 165 seeds without any damage lost all references. Ignoring a short block would let a truncated file revive a right. A second
  `fsync` for a commit record would double a revocation's latency. The header now gets the committed length after the block's `fsync`,
  without one of its own. Only a power loss together with damage to the last block goes unnoticed.
- **The claim on a key was held by a wrapper** of the application's object. The loader's own reference could outlive that wrapper, so the
  next load preceded the destructor in 9 of 500 seeds. The claim is now a field of the object.
- **Only the `lock` file identified the directory.** A copy by hard links, or a backup of `state` that was moved into the directory, revived a
  revoked gift. The identity now covers the directory and both files.
- **The high-water mark was applied at the process's start**, before its wait for the lock, which set its clock ahead. One of 3,000 seeds
  ran a call after its gift's lifetime.
- **One queue for all loads, and one horizon for all revocations.** A holder with one object waited 7.8 s behind another's 5,000, and one giver's
  revocations could refuse the revocable tokens of all. Holders now take turns, and a full log drops the entries of its largest giver.
- **A closing host refused its own tokens.** Holders dial as soon as they get `Shutdown`, reached the old process, and took its refusal
  for an answer after the lease. A closed node with a state directory now ignores first messages.
- **A successor at `max_sessions`** completes the handshake and then closes, which would have restarted the restoration at once. Such an attempt
  now waits 0.5 s.

## The first call after a silence

An idle holder learns of a restart only from its next renewal, up to 10 s later. Its first call reaches the successor, which answers `Reset`.
That call is unknown, although it never ran: only a comparison of clocks could prove that no copy reached the predecessor, and time must not
decide safety. The successor cannot notify holders, since it has stored none. So a call on a reference with a token waits for one round trip
if the host has been silent for 2 s, as a connection pool validates an idle connection. The threshold exceeds the interval of pings to a host
that has calls, so a busy session never pays it. A call that a gift follows is sent at once, since the wormhole must carry it.

The first version stopped transmitting only at a closed port. Linux limits ICMP errors to about one a second for each destination, except on
loopback, so between five network namespaces 2.3% of the affected calls were unknown, against 0.3% on loopback. A holder now also withholds
calls once an acknowledgement is 100 ms and two round trips late, which needs no ICMP.

## A successor at another address

A replaced container gets a new IP address, so no ping of the old session reaches it, and holders would wait for the lease of 70 s. Dialling at
each suspicion would send an overloaded host a handshake from every holder. A suspect session whose host has a name therefore starts a restoration that
excludes the address it pings: until the name changes, an attempt is one DNS query and no packet. A successor that accepts the credential ends the old session.

## Load on a host that stays down

One holder with one waiting call, on a simulated network, in the second half of each outage. The lease ends at 70 s.

| Outage | Port closed: bytes/s, dials/s, found after | Silent: bytes/s, dials/s, found after |
|---|---|---|
| 3 s | 118, 0.5, 0.29 s | 43, 1.0, 0.12 s |
| 30 s | 119, 0.9, 0.07 s | 45, 0.3, 0.75 s |
| 90 s | 161, 0.9, 0.37 s | 161, 0.6, 1.7 s |
| 600 s | 31, 0.1, 8.8 s | 182, 0.6, 10 s |

Within the lease, the old session's pings find the successor, and cost no public-key work. A first version counted the outage from the
end of the session, and sent 273 bytes and 1.4 dials a second just after the lease.

## Costs

Measured on a shared machine with a load average of 90, on loopback. The host has one thread; all holders are nodes of one other process.

| Case | Result |
|---|---|
| Instructions of a handoff with one call | 184,600, and 190,900 if persistent: +3.4% |
| Instructions for each reference of a message with 32, without calls | 30,500, and 35,700 if persistent: +17% |
| 5,000 holders with 3 references and a waiting call on each, from the host's start to the last result | 0.65 to 0.73 s; 1.3 s of the host's CPU, with its offload threads |
| Those holders while the port is closed | 220 µs of CPU a second each |
| One holder with 50,000 references to different objects | 1.29 to 1.45 s |
| One revocation, and 10,000 at once | 0.26 ms, and 37 ms |

Of a token's 5,200 instructions, integers take about 1,200 (the object number has 10 bytes in five encodings), the two ciphers 1,400 and allocations 600.
Half of its 115 bytes are the giver's position in the tree of quotas. Sending that and the period once for each session would save an estimated third; it was not built.
