# The move to TCP timed out chains of gifts

**Found in** the journal's known issues, and reproduced by a model.

**Symptom.** UDP between the workers and a host with 6,400 sessions became blocked. Nearly all gifts that were passed along six workers timed out.

**Cause.** A session with such a host takes up to 6 s to move to TCP, since its peers spread their probes. Each worker began only once the
previous hop was confirmed, but all handoff timers started together.

**Fix.** A handoff that has waited a second names its host to the recipients of its placeholders, in a `SilentHost` frame. Each pings that host
if it has a session with it, and passes the name on. All hops then look for a path at the same time. The host still lost its
first reply to each hop, which cost a second for each. It now falls back at its first retransmission if the peer has dialled without
a grant and sent no datagram since. Chains of 12 then took at most 7.5 s. A node that falls back also repeats its acknowledgements, whose
loss in a datagram had made the peer abandon a working connection.

**Rejected.** A shorter spread would let thousands of peers dial a host that is only busy, and a longer chain would still time out. Letting the
host compare its own paths on each such dial sent datagrams that hid the block from a prober with many peers.

**Tests.** `probe_a_silent_host_at_the_end_of_a_chain_of_unconfirmed_gifts` in `rpc/tests/liveness.rs`, and
`follow_a_peer_that_has_fallen_back_at_the_first_retransmission` in `rpc/tests/links/fallback.rs`.
