# Deposit-free certificates

**Conclusion.** A gift is a MAC under the giver's session key, and costs the host nothing until it is redeemed.

## Problem

E, OCapN and Cap'n Proto register each gift at the host and never expire it. At 40,000 handoffs a minute, with
recipients that crash or never redeem, that table leaks, and in a stampede the host receives 5,000 deposits on top of
5,000 handshakes.

| Option | Giver-host messages | Host memory before redemption | Check at the host |
|---|---|---|---|
| Deposit with an expiry | 1 a gift | An entry for 30 s: 20,000 at peak | Table lookup; an early pickup must be parked |
| Signed certificate | 0 | 0 | Ed25519, 44 us |
| MAC under a session key | 0 | 0 | 0.3 us |

The two timings come from the design study (`anchors-measured.md`). A signature would add 30% to the cost of a new peer,
and could not serve as the cheap check before the handshake. We chose the MAC.

## Consequences

- **Single use needs a record after redemption.** One entry a serial would cap a giver at 65,536 handoffs in 30 s under
  the per-peer limit. Serials are consecutive, so a record is a bitmap of 64 with their last expiry.
- **A release must wait for certificates.** It carries their count and last expiry, so the host frees the queue at the
  last redemption and not after the full TTL.
- **Expiry is in the host's clock.** Taking the maximum of all samples, as the design said, runs ahead without bound if
  the giver's clock is faster. Taking the latest sample falls behind by the length of a pause, since the giver then
  reads old packets. The estimate may now fall by at most an eighth of the elapsed time.
- **A revoker is named in the claims,** not derived from a serial. One handle then covers every certificate issued
  through a reference, and the host's record is one entry.
- **Quotas use dynamic thresholds.** The design evicts from the largest branch of gifts. Finding that branch is a scan,
  and evicting breaks confirmed references in an honest overload. A hierarchical fair share was also considered: with 30
  schedulers and 200 workers each, it guarantees a worker about 5 KB, less than one stream window. A branch may now hold
  a fixed multiple of what is still free, which is a check of at most three accounts and never takes anything back.
