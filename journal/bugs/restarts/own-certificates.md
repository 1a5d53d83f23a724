# A host's own certificates did not survive its planned restart

Found by a directed test on real processes. A host called `issue_certificate` on its own persistent object, as for a queue, and its successor
refused the certificate with `HostRestarted`. The same certificate from another giver worked.

**Cause.** The handover record omitted the loopback session, in which a node issues the certificates of its own objects.

**Fix.** The record has that session once it has issued a certificate. Such a gift may select any traffic class, as before the restart. A revocable one
is still refused, since its revoker ends with the process.

**Tests.** `successor_accepts_the_certificates_that_its_predecessor_has_issued_itself`, `inherit_the_hosts_own_certificates_with_their_class_unless_they_are_revocable`.
