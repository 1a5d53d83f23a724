# Deferred peers timed out at an idle host after two lost datagrams

**Found by** a model that added loss and pauses to a simulated stampede, after "Keep deferred peers from adding load to a slow host".

**Cause.** That commit left a deferred peer one copy near its deadline, or none in the last third of its time. A lost invitation or response then ended the handshake.
A pause of the host also counted as the time of its handshakes, so it told queued peers to sleep for seconds.

**Fix.** A host whose list is empty repeats each unanswered invitation twice, which costs an overloaded host nothing. A backoff takes at most half of the remaining time, or 1.25 s.
A gap between two handshakes counts as at most 250 ms.

The host serves 200 peers a second, and they arrive within one. Failed peers, and when the last succeeded:

| Peers; loss each way | Before that commit | With it | Only the backoff | Only the invitations | All three |
|---|---|---|---|---|---|
| 1,200; 5% | 0; 7.2 s | 1; 8.0 s | 0; 9.2 s | 0; 6.3 s | 0; 6.3 s |
| 1,600; 5% | 0; 10.1 s | 1; 8.5 s | 0; 9.8 s | 0; 8.1 s | 0; 8.1 s |
| 1,800; 5% | 0; 9.9 s | 3; 10.4 s | | | 0; 9.2 s |
| 1,500; 10% | 0; 9.8 s | 3; 10.8 s | | | 0; 8.0 s |
| 3,000; none | 1,035 | 1,000 | 1,000 | 1,000 | 1,000 |
| Eight runs with 4,700 peers in all; 5%, and a pause of 3 to 7 s | 6 | 17 | | | 7 |

In the last row, the first two changes alone failed 41 peers. The first column restored only that commit's delays after a `Retry`.
A host with a `handoff_timeout` of 2 s invites no peer that has waited longer. With the first two changes it failed 1 of 1,500 peers at 5% loss, against 0 and 5.

**Tests.** `host_serves_a_stampede_at_its_capacity_although_invitations_are_lost`, `host_serves_a_stampede_after_a_pause_although_responses_are_lost`,
`invite_an_initiator_three_times_if_the_host_has_room`, `repeat_a_first_message_that_is_lost_after_a_long_delay`.
