# A forked child lost a file of the program that had the inode of an earlier lock

- **Found by:** a model that tested the fixes of the Python package.
- **Symptom:** A program stopped a node, deleted its state directory, opened a file and forked. The file's descriptor was closed in the child.
- **Cause:** The child closes each descriptor whose number and inode a node has reported. No socket's inode is reused, but ext4 gave
  that of the deleted lock to the next file.
- **Fix:** A lock withdraws its report before its descriptors are closed.
- **Test:** `crates/tercet-python/tests/test_fork.py`: `test_child_keeps_a_file_with_the_descriptor_and_inode_of_an_earlier_lock`.
