# Which certificates a drain waits for

**Conclusion.** Givers report checkpoints of count and expiry, so a drain waits only for valid certificates.

**Problem.** `Issued` carried the count and the last expiry of all of a giver's certificates, and the host compared the
count with its redemptions. After one certificate had expired unredeemed, the counts never matched again, so every drain
under load lasted until the newest certificate expired.

**Options.**

- One range of serials that are still valid. Not built: the giver would judge expiry by its estimate of the host's clock,
  and a certificate that expires during the drain would still delay it until the newest one expires.
- Cumulative checkpoints of count and last expiry, one per sixteenth of the TTL, 18 at most. Chosen: the host skips expired
  checkpoints by its own clock, and checks the other serials in its ledger. Removing a checkpoint can only lengthen a wait.

**Cost.** An unredeemed certificate can delay a drain by a sixteenth of the TTL beyond its expiry (1.9 s by default). A giver
stores up to 17 checkpoints for each host.

**Several partitions.** A certificate is consumed in its giver's partition, and its gift counted in the recipient's only once it
was confirmed, so the drain saw neither in between: 23 of 250 gifts failed (one run). A gift now counts from its presentation, and
the partitions are checked under all their locks. A giver also announces the gifts that have no certificate yet, such as
that of a promise in another partition, and reports again when they have one.
