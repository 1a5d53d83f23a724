# A recipient overtakes the calls before `host_persistent`

- **Found by:** a model that tested the core.
- **Symptom:** A handler detached `append("header")` on a new log and returned `host_persistent(key, log)`. The recipient's `append("body")` ran first.
- **Cause:** The persistent object has another number, and so its reference had a new queue without a fence. The loader's result took the same path.
- **Fix:** The new queue waits behind the original's calls, as a gift's does. A load ends only once its loader's calls have run, since every holder gets its own queue.
- **Cost:** A loader that has called its object causes one call of `$describe`.
- **Test:** `calls_before_an_object_becomes_persistent_run_first`
