# A caller that awaited more files than the host has descriptors timed out

- **Found by:** a model that tested the remainder of [an earlier fix](results-before-reads.md): 578 of 920 calls failed with `ulimit -n 1024`.
- **Cause:** Its files did not fit into a loan, and it closed none before it had all.
- **Fix:** After 5 s without a closed file, its further streams open their file for each read, as immutable ones do. They still check its version.
- **Cost:** A rename or removal fails such a stream. Only a descriptor could prevent that, and its call would otherwise time out.
- **Test:** The last case of `peer_that_asks_for_more_files_than_there_are_descriptors_waits`.
