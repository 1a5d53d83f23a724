# A successor's drain ignores inherited certificates

- **Found by:** models that tested restarts on real processes.
- **Symptom:** `drain` returned while a lazy gift from before the takeover was unused, and the shutdown then failed it.
- **Cause:** A drain counted only the certificates of this process's sessions.
- **Fix:** The record's givers count as ended sessions do, for `certificate_ttl` from the handover.
- **Cost:** A drain right after a takeover can wait that long although every certificate was redeemed.
- **Test:** `drain_of_a_successor_waits_for_inherited_certificates`
