# A shared gift outlived its grant by a pause of its sender

Found by reading `Signer::sign`, which any partition calls with the time that it read when it took its lock. If the process was paused
after that reading, and the reference's partition ran first afterwards, a gift of 20 s ended after 30 s.

**Cause.** The certificate took its date from the newer estimate of the host's clock, and the rest of its lifetime from the older time.

**Fix.** The signer uses the later of the two times for both.

**Test.** `keep_the_end_of_a_gift_whose_sender_has_read_its_clock_before_a_pause`
