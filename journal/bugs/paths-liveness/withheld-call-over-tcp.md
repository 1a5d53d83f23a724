# A paused host was suspect 8 s after a withheld call on a connection

- **Found by:** a model that tested paths on real processes in network namespaces.
- **Cause:** A withheld call did not make the link await its peer, and its ping needed datagrams.
- **Fix:** It does both on either path.
- **Test:** `suspect_a_silent_host_over_tcp_while_its_calls_are_withheld`.
