# `host_persistent` and the loader discard a grant and a revoker

- **Found by:** a model that tested the Python package.
- **Symptom:** A reference that allowed only `get` became one that ran `delete`, and its `revoke()` succeeded and ended nothing.
- **Cause:** Both kept only the reference's object.
- **Fix:** Both refuse a restriction of the clone, or of the gifts from which it descends. Enforcing it is impossible: the key outlives the
  process, and the host's own revoker does not.
- **Test:** `restricted_reference_is_refused_as_a_persistent_object`
