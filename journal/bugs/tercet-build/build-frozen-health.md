# A shard that could store nothing passed `tercet health`

Found by a model that tested the operator's tools. The disk failed every write-back, or was frozen. Uploads to the frozen one hung,
although other shards were healthy.

**Cause.** The probe wrote only to the page cache, and had no timeout.

**Fix.** The probe synchronizes its file. After 15 s without an end the shard is unhealthy, and refuses writes at once, so that they go
elsewhere. A worker whose probe takes that long gives its jobs back.

**Cost.** One `fsync` a second on each shard.

Refusing only new writes left those in progress hanging for over 45 s, so they fail too.

**Tests.** `slow_probe_is_reported_before_it_ends` and `write_in_progress_fails_when_the_disk_stalls`.
A failing write-back needs a loop device, so no test of the suite has one.
