# A certificate from a partition ended with its giver's restart

Found by the model that tested the core. A giver that had been cut off for 50 s issued a certificate, and restarted. The certificate
failed as invalid after 13 s of its 30 s.

**Cause.** The host assumed that a giver issues nothing after half a lease of silence.

**Fix.** After a reset, the host keeps the giver's references for `certificate_ttl` from that moment.

**What remains.** When the lease expires, the host still honors only the certificates that expire by half a lease plus
`certificate_ttl` after the last packet, or by the end of the session. It cannot tell a giver that is cut off from a dead holder that
issued nothing, whose objects must be dropped within 7/6 of the lease. A giver that stopped issuing after half a lease would fail
the gifts that work today.

**Test.** `honor_a_certificate_that_a_giver_issued_in_a_partition_before_its_restart`.
`honor_a_certificate_that_a_giver_issued_in_a_partition_before_its_lease_expired` is expected to fail.
