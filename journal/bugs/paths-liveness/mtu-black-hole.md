# Bulk data kept returning to connections that carried nothing

**Found by** a model that tested the transport.

**Symptom.** At an MTU of 1,280 without ICMP errors, transfers of 256 MiB were unfinished after 45 s. Behind a middlebox that reset each connection
after 20,000 bytes, every download of 1 MiB timed out. Datagrams worked in both cases.

**Cause.** One small packet validated a connection and cleared its failures, and the loss of a validated connection was no failure. Bulk data
therefore waited for the next one.

**Fix.** A connection that is lost with bytes in flight, before it has delivered 256 KiB, has failed. The sender then keeps bulk data in
datagrams, for 8 s after a stall and 0.2 s after a reset, and twice as long after each further failure, up to the lease. That ends at once if
datagrams fail too.

The first version yielded empty records without end if an acknowledgement was to be requested on a connection that bulk data avoided. Two simulator
seeds showed it; `request_one_acknowledgement_on_a_connection_that_bulk_data_avoids` tests it.

**Cost.** Each new attempt in a black hole stalls the transfer for 2 s. A peer that pauses for 2 s at the start of a transfer gets datagrams for 8 s.

**Tests.** `send_bulk_data_in_datagrams_if_connections_open_but_carry_none` and the two that follow it in `rpc/tests/links/paths.rs`.
