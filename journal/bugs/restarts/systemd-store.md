# Systemd's store blocks the next start, or loses gifts

- **Found by:** models that tested restarts on real processes.
- **Symptom:** A restart into another spelling of the path, or without a state directory, never bound its port. A `stop` failed a gift that was redeemed 300 ms later, and a release that
  failed for 2 s made systemd empty the store and refuse the next restart.
- **Cause:** Only the hash of the path identified the stored sockets. The process counted on a store that a stop discards, and the unit had systemd's default start limit.
- **Fix:** The address also identifies a handover, and a node that binds releases the stored sockets in its way. A record for systemd follows a suspension that waits for
  certificates. The unit has no start limit. Release 0.3.0 cannot release the store, so its rollback is a documented `stop` and `start`.
- **Cost:** With an unredeemed certificate, a restart under systemd pauses holders for 1 s more.
- **Test:** `process_with_another_spelling_of_the_path_takes_the_stored_handover`, `process_without_a_state_directory_releases_the_stored_port`, `stop_waits_for_an_unredeemed_gift_since_the_store_may_be_discarded`
