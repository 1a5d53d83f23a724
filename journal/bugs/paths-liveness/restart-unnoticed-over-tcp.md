# A holder without UDP noticed a restart after 70 s

- **Found by:** a model that tested restarts on real processes.
- **Cause:** The successor queued a `Reset` for the connection's first packet. The next one exceeded the 16 KiB of a connection without a session, and the abort discarded the `Reset`.
- **Fix:** A connection that waits to deliver a final packet discards malformed input, for at most its 2 s.
- **Test:** `notice_a_restart_over_tcp_behind_a_large_unacknowledged_call`.
