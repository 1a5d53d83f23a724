# A holder did not follow a host that had started their session

Found by a model that tested real processes. After a crash and a new address behind the host's name, the holder needed 67 s instead of 2.5 s.

**Cause.** The search for a successor needed the session's dialled address, which an accepted session lacks.

**Fix.** It excludes the address that the session pings, whoever has dialled, and also tries the advertised IP addresses of a host that has dialled.

**Tests.** `follow_the_advertised_address_of_a_host_that_has_started_the_session`.
