# A gift ends early if its giver was paused during its handshake

**Open.** Found by simulator seed 103326, once the simulator no longer excused every failure of a restricted gift. The giver read
its host's handshake response 3 s late, and a gift that it made at once expired 3 s early.

**Cause.** A certificate is dated by a lower bound of the host's clock. The giver's only reading was 3 s old, and only its next
round trip corrects that.

**Fix.** None. An upper bound would let the gift outlive its grant by as much, which is the unsafe direction. Waiting for a round
trip would make the gift depend on the giver's link to the host. The simulator lets a lifetime end early by the longest pause of
its seed.

**Test.** `keep_the_lifetime_of_a_gift_whose_giver_was_paused_during_its_handshake` is expected to fail.
