# An interceptor's default replaced the metadata of a blob's reference

- **Found by:** a model that tested the clients.
- **Symptom:** A fetch through a reference with the tenant "a" reached the host as "default".
- **Cause:** `before_call` got empty metadata for a fetch, and its result overrode the reference's.
- **Fix:** It gets the reference's. What it adds or changes goes with all calls of the fetch, and the rest only to the host.
- **Test:** `crates/tercet-python/tests/test_blobs.py`: `test_default_of_an_interceptor_does_not_replace_the_metadata_of_a_blob`.
