# Calls started after their gift's lifetime

Found by a model that tested the core. With 3,000 gifts that expired together at a busy host, 40 calls started up to 4.5 s late.

**Cause.** Only a timer ended a gift, and one step fires 64 timers.

**Fix.** The start of a call checks the lifetime.

**Test.** `start_no_call_through_an_expired_gift_whose_timer_has_not_fired`
