# Killed callers kept 883 MiB in results of 60 KB

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** A healthy caller's reserved read of 16 MB timed out.
- **Cause:** A result under 66 KiB was a frame, which cannot be discarded.
- **Fix:** A result over 8 KiB takes a channel if its session holds more than a silent peer may keep.
- **Cost:** Such results take the slower path of a payload while the node uses over 5/8 of its memory.
- **Test:** `discard_the_medium_results_of_a_killed_caller_for_another_reservation`.
