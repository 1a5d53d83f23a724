# Hosts that were cut off blocked a small pool

**Found in** the journal's known issues, and reproduced by a model.

**Symptom.** A worker without UDP and with `max_connections = 4` received gifts of 185 hosts, of which 30 were cut off. Two thirds of the gifts
of healthy hosts timed out.

**Cause.** Dials were served in order, and each one to a silent host held one of the two slots for 2 s. Also, the first round trip of a session
included its handshake's wait for the slot, and a connection is safe from eviction for several round trips, so a queue lengthened itself.

**Fix.** While others wait, a dial is evicted once it has waited 250 ms longer than four times what other answers took. Later dials to its address
keep their turn and their full timeout in half of the slots, so a distant or busy host is still reached; they get the other half only if nothing else waits.
The pool limits a connection's round trip to the time that its first answer took.

**Test.** `reach_healthy_hosts_through_a_small_pool_while_others_are_cut_off` in `rpc/tests/links/slots.rs`.
