# Real bytes, blobs and crashes on a fleet

**Conclusion.** Not measured yet.

## Questions that one machine cannot answer

1. Where does `gigabytes.toml` stand beside plain sockets and gRPC, when each machine has its own link and cores?
2. Does a blob reach 5,000 workers in about one copy's time, and does each machine's link carry about one copy?
3. Do references survive `crash.toml` where a dead shard's closed port is not reported for each datagram?
4. Does a shard still grow by 394 MiB in `stampede-download.toml` with a real round trip?
