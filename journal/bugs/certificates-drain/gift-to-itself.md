# An admitted worker was refused when it passed its gift to its own object

**Found** by a directed test of `introduction_filter` on a runtime with four threads.

**Symptom.** The reference broke with `PeerNotAllowed`. The host's filter would have refused it too.

**Cause.** The local call is a gift, and its recipient can be in another partition, which dials the host again. Both filters saw the worker as the giver.

**Fix.** Each node records the givers of its live sessions. For a holder's gift to itself, both filters see the giver of the holder's other session.

**Test.** `admitted_worker_passes_its_gift_to_itself`.
