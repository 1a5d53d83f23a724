# A caller that awaited all its files before it read any timed out

- **Found by:** a model that read the code behind the promises of docs/streams.md, before the release.
- **Symptom:** With `ulimit -n 120`, a caller that awaited 72 results and then read them failed after 30 s. Release 0.3.0 has no shares, and
  opens files up to the limit.
- **Cause:** The 41st `open` waited for the caller to finish a stream, and the caller waited for that `open`.
- **Fix:** While any peer waits, a thread checks every 250 ms for one that has released no permit since the last check. If all its waiters
  fit into the descriptors that `/dev/fd` shows as unused, less an eighth of the limit, it may borrow that many. Borrowed permits do not count
  against the capacity, so other peers keep their shares. The rest of the loan remains, so a caller that makes one call at a time stalls only once.
- **Rejected:** A larger share, which every busy peer would fill at the application's cost. A loan to a peer whose waiters do not fit: it would take
  the descriptors and stall again. A loan without the delay, because a burst arrives one call at a time, and each call fits.
- **Cost:** A slow reader looks stalled too, and can borrow. A caller that needs between seven eighths of the limit and all of it still times out.
- **Test:** `tests/descriptors.rs`: `open_files_before_reading`; `src/stream/peer_semaphore.rs`:
  `stalled_peer_borrows_only_if_all_its_waiters_fit_and_leaves_the_shares_of_others`.
