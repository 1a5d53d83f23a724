# Silent connections to the handover socket delayed a restart

Found by reading. With eight connections that sent nothing, as from paused successors, `shutdown_for_restart` had not returned after 20 s.

**Cause.** Its question for a successor waited behind the checks of every queued connection, for 5 s each. It asked again while its holders were suspended.

**Fix.** Each question ends after 1.1 s. The second is asked only if a successor has passed its checks.

**Test.** `silent_connections_do_not_delay_a_restart`.
