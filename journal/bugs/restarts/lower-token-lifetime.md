# A holder's lower token lifetime broke its references at a takeover

Found by two models that tested real processes. With 8 s at the holder and the default at the host, a takeover after 9 s gave `RestoreTimeout` within 20 ms.

**Cause.** The holder counted its own lifetime from the token's arrival, but the host renews by its own.

**Fix.** The holder counts its lifetime from the start of the outage, and the host's from the arrival. Telling the host the lower value would have changed the wire, left
the bug with hosts of 0.4.0, and let a holder demand a renewal of all its tokens every 25 ms.

**Tests.** `count_a_holders_lower_token_lifetime_from_the_stop_of_its_host`.
