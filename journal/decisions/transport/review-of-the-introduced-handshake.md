# Review of the introduced handshake

**Conclusion.** A model's review: the construction holds, but its time bounds, documented losses and tests need
corrections.

This is a review by a model that did not design the handshake. It is not an external audit.

## What was compared

The code of commit 9852c66, as of 7280dd7, against the full handshake, the design's invariants and the claims of
[docs/security.md](../../../docs/security.md). Times come from temporary unit tests on a simulated clock, with default settings.

Reading the code showed no defect in these properties:

- Every key depends on the static agreement, so a giver can neither read nor forge. Key-compromise impersonation is as in
  the full handshake.
- The prologue binds both node IDs and the introduction's epoch. The response's mode selects its key, so an altered mode fails.
- Each response has a fresh nonce, and a retransmission repeats its bytes. A rekey changes the secret and raises the packet number.
- A ticket is stored only after `Done`, and a certificate's stored form has no introduction.
- A rekey frame out of order, or a low-order key, ends the session without a panic. The new decoders were read, not fuzzed.
- Chaining keys and ratchet secrets are erased. Copies of an introduction are not, as documented.

## Findings

| | Finding | Evidence | Remedy |
|---|---|---|---|
| 1 | The rekey has no deadline. The lease ends only a session whose peer is silent or acknowledges nothing. | With the host's rekey job withheld, calls ran under provisional keys after 1 h. Dropping datagrams alone prolonged those keys to 72 s. | A deadline on both sides that ends the session |
| 2 | A receiver keeps the provisional secret, and accepts data under it, until a packet of the second rekeyed epoch arrives. | It was kept for 35 s after the rekey, and for 97 s in an outage. The documented bound is 60 s. | Erase it on `Done`, or correct the bound |
| 3 | One dump of a host has its node key and yields every later introduction of its open sessions. A passive observer then reads the provisional packets of new sessions, which a full handshake prevents. | A copied ratchet secret and certificate key gave an introduction 1 h later. | Document and model it |
| 4 | URIs and exported certificates do not always take the full handshake. Like the gifts of other givers, they join an open provisional session. The network can also force the mode, by making first messages arrive together, and a forged `TicketRejected` extends that to a resumption. | A call through a URI ran under provisional keys. The rest is from reading. | Document it |
| 5 | The tests do not check the secrecy that the handshake claims. | Six of eight mutations passed all 245 unit tests of `tercet-proto`. | A test for each |

The six mutations: packet keys that are never replaced, a constant in place of the rekey's agreement, an introduction key from the
MAC alone, an introduction under a constant key, a constant response nonce, and a placeholder that keeps its introduction.
The tests detected a ticket before the rekey, and an introduction from provisional keys.

The model (475 states) can fail: it rejects its nine listed defects and two further mutations. Its derivations are written as
Boolean rules, and it has no clock, frames or nonces. It exempts every early dump, so it cannot show findings 1 to 4.

## Verdict

The construction holds: the review found no way to read or forge a session without both a node key and the introduction.
The documented limits on an adversary who has both do not hold. The handshake is acceptable as the default once findings 1, 2
and 5 are fixed, and 3 and 4 are documented.

## Changes after the review

The designer made these, and they have had no second review.

| Finding | Change |
|---|---|
| 1 | Each side ends a session that has no `Done` within its lease plus 10 s, in every state. A shorter deadline would break references in an outage that the lease tolerates. |
| 2 | A timer erases the provisional receive secret 10 s after `Done`. Erasing it at once would abort a connection whose records a `Done` datagram has overtaken. Correcting only the bound was not enough: a forger could renew the lease on a connection, and a connection's reader kept its copy of the key. |
| 3, 4 | Documented. The model has a dump before the handshake, and exempts only a dump during the session. |
| 5 | Each of the six mutations fails a unit test. |
