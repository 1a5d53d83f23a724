# Reading or removing `lock` lets a second process load the same objects

- **Found by:** models that read the journal and tested operators' incidents.
- **Symptom:** After a host had read its own directory, six increments of one object returned 1, 1, 2, 2, 3, 3. After `rm lock`, a successor replaced the
  file `state` of a running host.
- **Cause:** A POSIX record lock ends when its process closes any descriptor of the file, and a new file has no lock.
- **Fix:** Open file description locks, on `lock` and on the directory itself. `flock` on the directory is already the successor's reservation, and does not
  exclude release 0.4.0.
- **Cost:** A forked child shares these locks. A node that stops unlocks them for both, and Python closes them in the child. Any other child that never calls `exec`
  keeps them after its parent's exit, as it keeps the port.
- **Test:** `lock_survives_a_read_and_the_removal_of_its_file`, `test_child_keeps_no_lock_of_a_parent_that_has_crashed`
