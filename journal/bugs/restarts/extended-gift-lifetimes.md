# Restarts extended a gift's lifetime

Found by two models that tested real processes. After one start with a clock that was a day ahead, a gift of 3 s worked after 16 s and 8 takeovers. A restart
with a clock that was an hour behind ran a call 15 s into a gift of 5 s.

**Cause.** A token had the gift's expiry in the state directory's clock, which is the wall clock with a high-water mark. While the mark is ahead, that clock stops
between two processes.

**Fix.** A token has the expiry as a time since the boot, which a successor of the same boot uses alone, and by the wall clock without the mark, which any other
compares with the directory's clock. The first is in the lifetime of the token's grant, and the boot's tag in its nonce. Release 0.4.0 ignores both, so a rollback accepts
the tokens; an appended field, or a new record in the state file, would have made it refuse them.

**Cost.** While the mark is ahead of the wall clock, a restart on another boot shortens a gift by that difference. Sessions differ in 32 bits of a nonce instead of 64,
which AES-GCM-SIV tolerates. A clock that is set back at every boot still extends a gift each time, since nothing else measures the downtime.

**Tests.** `keep_a_gifts_lifetime_within_one_boot_whatever_the_wall_clock_reads`, `add_up_no_extensions_of_a_gift_across_boots`.
