# A silent primary connection was not replaced once its send buffer was full

Found by dropping the packets of one of four connections between two processes, during six downloads of 1 GB. The host gave up its
connection after 2 s, but the worker kept its end, and dialled no other. The streams finished in datagrams, in 5.4 to 15.4 s (six runs).
With a single connection, the worker dialled again after 2 s.

**Cause.** The worker acknowledged the gigabytes of the secondary connections on the primary one, which filled its send buffer. The host's
signal then made a ping due, but only a ping that had been written started the stall timer.

**Fix.** A ping that is due starts that timer too. The same downloads then take 4.3 to 4.8 s (three runs, on a shared machine).

**Test.** `replace_a_silent_primary_connection_whose_send_buffer_is_full`
