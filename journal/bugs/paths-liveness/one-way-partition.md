# A host that received nothing stayed `Healthy`

- **Found by:** a model that tested paths on real processes in network namespaces.
- **Cause:** Its own pings and retransmissions cleared the suspicion, although they acknowledged nothing.
- **Fix:** A holder also reports an awaited host as suspect once no datagram has been acknowledged for 2.5 s. That sends no packet, and no host discards results for it.
- **Test:** `suspect_a_host_that_sends_but_receives_nothing`.
