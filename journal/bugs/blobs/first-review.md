# A save committed another fetch's file, and a hash gave access to an interrupted upload

Directed tests against the promises of `docs/blobs.md` found these. The tests are in `crates/tercet-blob/tests`.

| Symptom | Cause | Fix |
|---|---|---|
| `save` returned `Ok` with an incomplete file of other content | It renamed its data file by a fixed name, which was another fetch's after the directory had been cleared. | Each fetch gives the file a random name, and locks it. |
| An uploader that knew only the hash read 2.2 MB of an earlier upload | The resumed fetch served the recovered pieces to the new blob's host. | A source serves only what its own fetch has received. |
| Private bytes reached a peer | A changed file with its old modification time was sent unverified. | Every range is verified before it is sent. |
| A saved program could not be executed | The served copy stayed open for writing. | It has a separate descriptor for writes, which closes before the rename. |
| A failed or dropped `write_to` overwrote the next fetch's result | Its blocking writes went on. | The end and the drop wait for them. |
| After a failed synchronization, the next `save` confirmed data that was not on the disk | It verified clean pages of the cache. | It drops them first. `save_does_not_trust_the_cached_pages_of_a_failed_one` shows it. |
| Over 16 concurrent fetches of one blob on a node failed | The limit on a caller's requests was an error. | Further requests wait. |
| A slow but healthy `save` ended as `Superseded` | Progress was counted in whole pieces. | Any byte counts. |
| 400 concurrent saves exhausted the descriptors | Nothing limited them. | They queue. The queue has no share for each peer (K76). |
