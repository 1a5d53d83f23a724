# Errors repeated a key or a URI

- **Found by:** a model that tested authority and limits.
- **Symptom:** A key that was parsed as a `Config` or an `Address` appeared whole in the error.
- **Cause:** These errors quote their input, as do those of `Config::load` and `Node::bind`.
- **Fix:** They replace each word of 24 or more letters and digits.
- **Test:** `tests/secrets.rs`: `repeat_no_secret_that_is_given_in_place_of_another_value`.
