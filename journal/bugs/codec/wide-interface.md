# `connect` accepted any object with many methods

- **Found by:** a model that tested the client helpers.
- **Symptom:** An object with 28 methods and none in common gave no `InterfaceMismatch`.
- **Cause:** A summary over 512 bytes was replaced by a wildcard.
- **Fix:** It is followed by a Bloom filter of 2,400 bits. By calculation, an absent method matches with a probability of 4e-9 at
  28 methods, 4e-5 at 100 and 0.03 at 300. A present one always matches.
- **Test:** `tests/api/mistakes.rs`: `connect_checks_an_interface_with_many_methods`.
