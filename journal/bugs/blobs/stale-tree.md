# A stored hash tree survived a write through `mmap`

- **Found by:** a model that tested blobs.
- **Symptom:** Every later process announced the old hash, and every fetch failed.
- **Cause:** A write to a page that is already dirty does not advance the file's times, and a mismatch did not invalidate the tree.
- **Fix:** The file is synchronized before it is hashed, which write-protects its pages. A range that contradicts the tree removes the tree file.
  On `tmpfs`, which never cleans a page, only that second part applies.
- **Cost:** One `fdatasync` of the hosted file whenever its tree is built.
- **Test:** `hosted_file_is_synchronized_before_it_is_hashed_so_that_a_write_through_mmap_advances_its_times`, `tree_of_the_earlier_release_is_used_until_it_contradicts_its_file`.
