# Deployments, classes and kernel pacing on a fleet

**Conclusion.** Not measured yet.

## Questions

1. Does `deploy.toml` pass in both modes when the suspension needs real round trips?
2. Does a stampede of downloads still grow its shard by 339 MiB (K185), now that a pending chunk ranks by its length?
3. What do kernel pacing and classes change in `gigabytes.toml`, beside plain sockets?
