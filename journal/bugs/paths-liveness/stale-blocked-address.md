# A live host was reported dead after one handshake over TCP

**Found by** a model that tested the transport.

**Symptom.** A node connected once while UDP was blocked. Later UDP worked and a firewall rejected TCP. `connect` then failed at once with
"nothing listens on the port", in 20 of 20 attempts if the host took 20 ms to answer.

**Cause.** An address whose last handshake had needed a connection started with its UDP port marked as closed. One refused dial then
exhausted the candidates while the datagram was in flight.

**Fix.** The history of an address only decides when to dial. A UDP port is closed only by a report during the same handshake.

**Cost.** If such a host has died and its firewall drops UDP in silence, the handshake ends at its timeout, as it does on a new node.

**Test.** `wait_for_a_datagram_after_a_refused_dial_where_datagrams_were_blocked` in `handshake/tests/addresses.rs`.
