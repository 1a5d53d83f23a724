# A certificate from a partition ended with its giver's restart

Found by the model that tested the core. A giver that had been cut off for 50 s issued a certificate, and restarted. The certificate
failed as invalid after 13 s of its 30 s.

**Cause.** The host assumed that a giver issues nothing after half a lease of silence.

**Fix.** After a reset, the host keeps the giver's references for `certificate_ttl` from that moment, or from the end of the lease
if that is earlier ([reclaim-after-restart](../other-quotas/reclaim-after-restart.md)).

After the expiry of the lease, they stay for as long, but *dormant*: they keep their rights and their order, and no longer keep their
objects alive. A certificate then works if anything else holds its object, as a publication or another holder does. The cost is that an
ended session and its references' records stay for up to 30 s more.

**What remains.** If only the giver held the object, no design keeps both promises. Until the certificate arrives, the host sees the same
from that giver as from a dead holder that issued nothing, whose objects must be dropped within 7/6 of the lease. A giver that stopped issuing
after half a lease, or shortened its certificates, would fail gifts that work today.

**Test.** `honor_a_certificate_that_a_giver_issued_in_a_partition_before_its_restart`, `..._before_its_lease_expired` and
`apply_every_rule_to_the_certificates_of_a_giver_whose_lease_has_expired`.
`honor_a_certificate_from_a_partition_for_an_object_that_only_its_giver_held` is expected to fail.
