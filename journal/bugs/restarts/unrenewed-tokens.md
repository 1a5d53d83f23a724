# A reference in constant use broke at a restart once it was older than its token

Found by a model that tested real processes, with a lifetime of 6 s. The reference broke with `RestoreRefused` if its session had released its first reference and obtained another.

**Cause.** The renewal iterated with `SmallMap::find_key`, which returned any key of a range, and so skipped the numbers below the inline entry. It also wrote all tokens at
once, so enough of them exceeded the limit of a session's frames and ended it.

**Fix.** `find_key` returns the lowest key. Its three other callers remove each key that they find, and need no order. A renewal waits for an acknowledgement after each 128 KiB.

**Tests.** `renew_the_tokens_of_a_session_that_has_replaced_its_first_reference`, `renew_and_restore_more_tokens_than_the_limit_of_a_sessions_frames_holds`.
