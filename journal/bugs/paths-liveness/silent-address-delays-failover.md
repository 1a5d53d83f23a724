# `choose_by_key` waited 10 s for a replica that had stopped

- **Found by:** a model that tested the fix of [stale-addresses-of-a-successor.md](stale-addresses-of-a-successor.md) on real processes. The replica was reached at one address, and advertised another, silent one.
- **Cause:** After a planned stop, a holder expects a successor until a handshake fails. A handshake fails early only if all its addresses are closed, and it now has the advertised ones too. A name or URI with a silent address had the same effect.
- **Fix:** The first handshake after a planned stop fails once the port that the session has last used is closed, since a successor that takes the sockets over keeps that open. Later ones wait for all addresses.
- **Cost:** One further handshake, 20 ms later, if the successor is at another address and the old port is closed.
- **Test:** `stop_expecting_a_successor_once_the_last_used_port_is_closed`.
