# A forked child inherited the permits and locks of blob saves

- **Found by:** a model that tested the Python package.
- **Symptom:** The child's own save never started. The parent's next save waited 5 s, and repeated 163 of 200 MB.
- **Cause:** The permits were a plain static, and a `flock` was released only by closing its descriptor, which the child shares.
- **Fix:** Each process has its own permits, and the process that took a lock releases it explicitly.
- **Rejected:** Closing the descriptors in the child by their numbers and inodes, as for sockets. The program often opens the saved file under the same number.
- **Remains:** A parent that is killed releases nothing, which is K418.
- **Test:** `drop_releases_the_lock_although_a_forked_child_has_the_descriptor`; for the permits' type, `lock_that_the_parent_holds_is_free_in_the_child`.
