# A gift ended early if its giver had read its host's clock late

Found by simulator seed 103326, once the simulator no longer excused every failure of a restricted gift. The giver read its host's
handshake response 3 s late, and a gift that it made at once expired 3 s early. A pause of 6 s on an idle link cost 0.75 s in the
same way.

**Cause.** A certificate is dated by a lower bound of the host's clock. The giver's latest reading was old, and only its next round
trip corrected that.

**Fix.** An estimate is unverified until a round trip of at most 250 ms, and again after an old reading has lowered it by as much.
A gift then waits, as a placeholder, for the acknowledgement of one frame. The simulator no longer lets a lifetime end early by a pause.

**Rejected.** An upper bound, or adding the giver's own stall: if the host was paused too, the gift would outlive its grant. The kernel's
arrival times cover neither TCP nor a paused virtual machine. Delaying `ready()` would cost every worker of a stampede a round trip.

**Regression.** A model that tested this fix found that, on a round trip above 250 ms, even an old session's first gift needed its giver's
link. A session that has references now sends that frame at once, without a deadline.

**Cost.** A gift directly after a slow handshake takes one more round trip, for which its giver must live. If the host does not answer
within 2 s, the gift is sent with the lower bound. The giver then cannot tell its own delay from the host's, so no date is right in both cases.

**Test.** `keep_the_lifetime_of_a_gift_whose_giver_was_paused_during_its_handshake` and the four tests after it.
