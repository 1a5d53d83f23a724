# `$describe` gave a key that the host ignored

- **Found by:** a model that tested the client helpers.
- **Symptom:** A parameter with `#[serde(rename)]` was described under its Rust name, so a dynamic call passed `None` without an
  error.
- **Cause:** The macro did not read serde's attributes.
- **Fix:** The description follows `rename`, `skip` and `flatten`.
- **Test:** `tests/api/values.rs`: `description_has_the_keys_that_the_host_reads`.
