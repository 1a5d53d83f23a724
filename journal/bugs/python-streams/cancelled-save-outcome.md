# A Python `save` reported a timeout or an error although it had replaced its file

- **Found by:** a model that read the Python package.
- **Symptom:** `asyncio.timeout` raised `TimeoutError`, or `close()` caused `StreamError`, and the earlier file was gone.
- **Cause:** A cancellation dropped the operation even after the rename, while the directory was synchronized or the result waited
  for the event loop.
- **Fix:** The rename and the cancellation take one lock. After the rename the operation finishes, and the task gets its outcome.
  The cancellation is repeated at the task's next suspension, unless its `asyncio.timeout` has withdrawn it.
  `KeyboardInterrupt` is still raised at once, since it can follow any return anyway; a second wait gives the true outcome.
- **Rejected:** Renaming in the task's last poll, which would block the event loop for each `fsync` of a directory. Restoring the
  earlier file, which could overwrite a later one.
- **Cost:** A cancellation can wait for one `fsync` of a directory.
- **Test:** `crates/tercet-python/tests/test_save.py`.
