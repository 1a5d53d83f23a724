# One peer's send error turned segmentation offload off for all peers

**Symptom.** After one send to a peer behind a route of type `blackhole`, a host sent each datagram to every other peer separately,
until it restarted.

**Cause.** Such a route returns `EINVAL`. `quinn-udp` takes `EINVAL` and `EIO` for an interface without offload, and lowers its socket's
`max_gso_segments` to 1.

**Fix.** The socket reads that limit once. A batch that fails with either error is sent again as separate datagrams, so a route that
really lacks offload costs one failed system call for each batch, and no state is inferred. A host makes 1.0 sends for each reply of
12,000 bytes, before and after the error; release 0.3.0 made 9.0 after it.

**Test.** `refused_batch_arrives_and_keeps_offload_for_other_destinations` in `driver/platform/udp.rs`.
