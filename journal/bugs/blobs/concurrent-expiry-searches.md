# Concurrent small saves into one directory took 12 times the CPU time

- **Found by:** a model that tested the fix of [small blobs](small-blob-path.md).
- **Cause:** Each save read the times of all other saves' partial files, to remove the expired ones.
- **Fix:** A save stops after 16 fetches whose files remain. Their order is random, so later saves reach the others.
- **Remains:** Each save still lists the partial directory twice. On a loaded machine, 4,000 saves of 1 KB to `tmpfs` with `ulimit -n 20000` took 8.7 s of CPU time
  instead of 19.1, and 1.5 with release 0.4.0 (one run each).
- **Test:** `search_for_expired_files_stops_at_its_limit_of_recent_ones_only`.
