# A restarting node releases nothing (K236)

- **Found by:** models that tested restarts on real processes.
- **Symptom:** The hosts of its references kept their objects for `certificate_ttl`.
- **Cause:** No frame may follow the handover record, and none preceded it.
- **Fix:** The node releases its references to other nodes before the record, under the same locks.
- **Test:** `release_the_references_of_a_restarting_holder_but_keep_its_certificates`
