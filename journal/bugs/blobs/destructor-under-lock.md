# An application's `Storage` could be dropped under the uploader's lock

- **Found by:** a model that reviewed the design. No run has shown it.
- **Cause:** `Uploader::update` dropped its `Arc<Content>` before its guard, and a concurrent `close` could make that the last one. `Sender::close` dropped it under its own lock.
- **Fix:** Both drop it after the guard.
- **Test:** None; the first needs a thread switch inside one function.
