# A dead holder's objects stayed for 100 s if it restarted late

**Found by** a run of `workloads/leak.toml`.

**Symptom.** `reclaim_s` was 99.5 against a limit of 95. Of 181,448 objects, 67 were dropped 92 to 99.5 s after their
last holder's death, and none between 84 and 92 s. Each of the ten times that were looked up was that of a worker which
was killed and restarted in a loop.

**Cause.** A host pings a silent peer until 7/6 of the lease. If the restarted peer answered one of the last pings with
a reset, the host kept its references for a whole `certificate_ttl` from that moment, for certificates that it might
have issued: 70 s plus 30 s.

**Fix.** A giver's references keep their objects alive only for the certificates that it can have issued within the
lease. They stay dormant for the rest of the TTL, as after the expiry of the lease
([certificate-of-cut-giver](../certificates-drain/certificate-of-cut-giver.md)). The bound is the lease plus `certificate_ttl`, 90 s.

**Tests.** `drop_the_object_of_a_dead_holder_within_the_lease_and_one_ttl_whenever_it_restarts`.
