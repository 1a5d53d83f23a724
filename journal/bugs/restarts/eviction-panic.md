# A remote eviction on a full disk aborts its node

- **Found by:** a model that read the journal, and then showed it with `panic = "abort"`.
- **Cause:** `Administration::evict` has no error type, so its handler panicked to withhold the confirmation.
- **Fix:** The node answers that method with a handler of its own, which fails the call. Callers see the same error as before.
- **Test:** `remote_eviction_that_is_not_durable_fails_without_a_panic`
