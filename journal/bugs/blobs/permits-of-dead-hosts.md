# Saves whose hosts were down blocked every other save

- **Found by:** a model that tested the fix of [small blobs](small-blob-path.md).
- **Symptom:** With `ulimit -n 1024` and 25 new saves from each of four killed persistent hosts, a save from a healthy host had not started after 45 s. Release 0.4.0 completes it at once.
- **Cause:** A save took its permit before `open_blob`, which a persistent blob repeats for an hour.
- **Fix:** If its host has not answered for 3 s while other saves wait, a save releases its permit and lock, once, and waits for the host without them.
  If the destination has changed meanwhile, it ends as `Superseded`, so it overwrites no later save.
- **Remains:** A save that stalls after its host's answer keeps its permit, as in release 0.4.0, which is K544.
- **Cost:** Such a save opens its blob twice more.
- **Test:** `saves_whose_hosts_do_not_answer_release_their_permits_and_overwrite_no_later_save`.
