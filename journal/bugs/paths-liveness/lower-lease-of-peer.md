# Without UDP, a partition within the peer's lower lease ended sessions

- **Found by:** a model that tested paths on real processes in network namespaces.
- **Cause:** Stall timeouts and backoffs derived from the node's own lease.
- **Fix:** They derive from the session's.
- **Test:** `keep_a_session_without_datagrams_through_a_partition_as_long_as_the_peers_lower_lease`.
