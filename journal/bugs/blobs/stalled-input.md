# A job was never assigned again if its worker's disk stalled during a large input

- **Found by:** a model that tested the build cluster on a frozen file system.
- **Cause:** The drop of `write_to` waits for the writes under way, so the dropped job blocked its runtime thread.
- **Fix:** The worker discards that storage, so it lets the drop return at once.
- **Test:** `drop_of_a_fetch_that_allows_late_writes_does_not_wait_for_a_stalled_storage`.
