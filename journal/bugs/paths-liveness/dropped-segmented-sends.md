# A path that drops segmented sends counted as working

**Symptom.** A driver or tunnel silently drops every UDP send that uses segmentation offload. Single datagrams and TCP work. A call
of 2,000 bytes timed out, while its session opened 350 connections.

**Cause.** Data left in batches, and so did its retransmissions. The ping that compares the paths is one datagram, so it always
proved that datagrams work, and the link closed each connection again.

**Options.**

| Option | Result |
|---|---|
| Send the comparing ping as a batch | Not built. The link would move to TCP although single datagrams work, and only after seconds. |
| Send single datagrams after any loss | Not built. Congestion would then raise the sender's CPU time for each byte. |
| Suspend offload after a loss in an unconfirmed batch, and on a confirmed path after two timeouts | A path that starts to drop batches later never has two timeouts: the tail probe and one repair deliver 2,000 bytes. Each call took 27 ms instead of 2. |
| **A loss revokes the confirmation, and a loss in an unconfirmed batch suspends offload** | Chosen. It is one rule for gaps and timeouts. |

**Fix.** `link/segmentation.rs`. A suspension lasts 16 datagrams, and eight times as many after each consecutive failure, up to 524,288.
Between two namespaces that drop batches in one direction, calls of 2,000 bytes have a p50 of 0.0 to 0.1 ms and a maximum of 48 to 74 ms,
with no connection. The same run on release 0.3.0 had 24 and 905 ms. A link grows from 656 to 664 bytes, which is the same chunk size in glibc.

**Tests.** `rpc/tests/links/segmentation.rs`.
