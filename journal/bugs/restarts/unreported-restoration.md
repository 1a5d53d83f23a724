# `Reconnecting::next_reference` misses the restart of a persistent object's host

- **Found by:** models that tested restarts on real processes.
- **Symptom:** A worker that registers its callbacks with each next reference never registered them with the successor.
- **Cause:** A restored reference counted as the same one.
- **Fix:** The handle compares the incarnation of the reference's host, since a whole restoration can pass between two readings of its state.
- **Test:** `reconnecting_reports_each_restoration`
