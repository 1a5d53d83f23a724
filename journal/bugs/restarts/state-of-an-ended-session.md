# Writers hung after a takeover, and withheld calls had no memory limit

Found by two models that tested real processes. Loops of `writable()` and `detach()` waited for good after one takeover. While the host was down, a holder accepted
1,400 calls of 1 MiB and reported no buffered bytes. K390 was of the same kind: a truncated reference was not restored, which failed its earlier calls.

**Cause.** A restoring reference still named its removed session: its budget, its account and its list of waiters. It also kept that its truncation was announced, and that
it waited for the session's reading of the host's clock.

**Fix.** `suspend_reference` is the only transition out of a session, and lists what a reference has of one. The ended session remains as the account until `move_reference`
charges the successor's, and no longer counts against `max_sessions`. `audit` checks both. A gift of a reference without a route waits instead of panicking.

**Cost.** `retained_session_count` includes such sessions.

**Tests.** `count_withheld_calls_against_the_limits_of_the_peer_and_the_node`, `wake_a_reference_that_has_waited_for_its_peers_capacity_across_a_restart`,
`end_the_wait_for_the_hosts_clock_with_its_session`, `continue_a_withheld_call_before_a_refused_detached_one`.
