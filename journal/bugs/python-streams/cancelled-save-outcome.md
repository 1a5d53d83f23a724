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
- **Limit (K33):** If task A awaits task B, which runs the `save`, asyncio can cancel A after B has ended and before A resumes. `Task.cancel` then
  only sets A's own flag, and A's next step throws `CancelledError` instead of reading B's result. No code of this package runs between the
  two: A's frame awaits asyncio's `Task`, not the operation. Delaying the rename cannot help, since B must end after it, and the window follows B's end.
  Only replacing the loop's task factory would close it, which a library must not do. Any task's result can be lost in this way.
- **Cost:** A cancellation can wait for one `fsync` of a directory.
- **Test:** `crates/tercet-python/tests/test_save.py`.
