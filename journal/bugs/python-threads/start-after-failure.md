# A detached call started after its handoff had failed

- **Found by:** a model that tested the Python package.
- **Symptom:** A call that waited for a Python thread started 4 s after its reference was `Failed`.
- **Cause:** `check_start` applied the end of the start window, and most errors of the export, only to calls that may be dropped.
- **Fix:** It applies them to every call. The check cannot wait for `Accept`, so the host requests that with its confirmation if
  the object defers its starts.
- **Rejected:** Refusing alone. Calls that were sent before the confirmation imply no `Accept`, so a wait of 8 s would have broken
  a healthy gift.
- **Cost:** Two small frames for each gift of a Python object.
- **Test:** `crates/tercet-proto/src/rpc/tests/deferred_start.rs`.
