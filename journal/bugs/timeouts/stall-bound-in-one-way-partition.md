# The simulator reported a late timeout in a one-way partition

**Found by** the protocol simulator, in seed 10175883.

**Symptom.** A call with a result of 100 KB timed out 51.5 s after a one-way partition began. The simulator allows 45 s.

**Cause.** Probably the check. It assumes that a large payload makes progress only around the start and the end of a fault. Here the
host's datagrams still arrive, and the call ends exactly 30 s after the first pair of full ones. Later ones, which would repeat those
bytes, do not move the deadline. The trace does not show the datagrams' content, so that they held new bytes is inferred.

**Fix.** None. The check is unchanged, and the seed still fails.
