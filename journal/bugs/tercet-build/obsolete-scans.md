# Scans for earlier lists piled up

Found by a model that reviewed [search-asks-every-shard](search-asks-every-shard.md), which caused it. After 24 joins a second apart, a
shard with a million files had over 100 threads, and still ran 30 s after SIGTERM.

**Cause.** A scan ran to its end after its subscription had been dropped, and any number ran at once.

**Fix.** A cancellation or a drain ends a scan, and a shard runs one at a time.

**Test.** `scan_ends_when_it_is_dropped`.
