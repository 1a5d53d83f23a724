# A partition within the lease ended sessions if only TCP worked afterwards

- **Found by:** a model that tested paths on real processes in network namespaces.
- **Cause:** TCP probes were 7.5 s apart, and only a session that had left its datagrams dialled just before its expiry.
- **Fix:** The initiator of any silent session dials with its final ping.
- **Cost:** One dial for each session that expires.
- **Test:** `keep_idle_sessions_if_only_tcp_works_after_a_partition_as_long_as_the_lease`.
