# Many peers behind one slow or lossy path delay the transfers of the others (open)

**Found by** a model that tested the core on shaped links.

**Symptom.** Beside 60 clients behind one link of 16 Mbit/s, another client's download of 50 MB took 45 s instead of 2.2 s. Beside 150 clients with 20% of loss, twenty healthy
downloads took 22 s instead of 1.2 s. No transfer failed.

**Cause.** A node has one rate, which converges on the path of the many. Their transfers are shorter, and get all of it. [An exemption](slow-peers.md) raises the rate only until
they have lowered it again.

**Tried**, in the simulator. A crowd is 20 fast peers that start while one long transfer is exempt; it needs 4 to 6 s today.

| Design | 50 MB beside the site, ten seeds | Slowest crowd |
|---|---|---|
| Today | About 43 s | 6.4 s |
| A transfer that is faster than the whole schedule stays exempt, and yields to its own queue | 4 to 9 s in nine, 43 s in one | 13 s |
| The same for 2 s at a time, with a new attempt after 1 s | 9 to 14 s in eight, 42 s in two | 8 s |

The first design did not help the lossy case, and the second was not run on it. Both were removed: they were partial, and the first repeats an earlier regression. A fix needs a rate for each group of sessions
that share a bottleneck.

**Tests.** `long_transfer_to_a_fast_peer_passes_those_to_a_slow_site` and `transfers_to_healthy_peers_pass_those_on_a_lossy_path` are expected to fail.
