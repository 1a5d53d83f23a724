# A crash of release 0.4.0 after a rollback makes the next upgrade lose every reference

- **Found by:** a model that killed hosts, or failed their system calls, at each write of the state directory, across upgrades and rollbacks.
- **Symptom:** The state ID changed in 14 of 230 random sequences. In each, a start of 0.4.0 had ended between its renames of `state.new` and of the marker.
- **Cause:** Only an empty marker could name an older file, but a marker keeps its content through a rollback.
- **Fix:** Any marker may name an older file, if `state` has the identity that it was written with. A marker's position still applies.
- **Test:** `directory_that_lacks_nothing_keeps_its_references`, `copy_of_the_state_file_beside_its_marker_refuses_every_token`
