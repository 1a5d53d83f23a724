# The refusal of a host's old process broke references, or ended the watch of its name

- **Found by:** a model that tested paths on real processes in network namespaces.
- **Cause:** Any failed handshake of a generation decided its restoration, also one from the time when the host was only suspect.
- **Fix:** Only the restoration's current handshake decides. The old process's refusal is final only if it has outlived its session without announcing a stop.
  Otherwise the search continues, after 1/8 of the outage, since each attempt loads a live process.
- **Cost:** A live host whose pinged address fails gets repeated handshakes at its others until the lease ends.
- **Test:** `ignore_a_refusal_that_arrives_after_the_old_process_has_stopped`, `keep_following_a_name_after_the_old_process_has_answered_there`.
