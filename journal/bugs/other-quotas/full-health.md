# A host that refused references was `Serving`

- **Found by:** a model that tested the operator's tools.
- **Symptom:** At 88.95% of `max_references`, new references broke and `tercet health` exited with 0.
- **Cause:** Since [uri-identities](uri-identities.md), the holders of one URI get 8/9 of the limit, and `Overloaded` needed 90%.
- **Fix:** It needs 90% of those 8/9.
- **Test:** `tests/api/administration.rs`: `health_is_overloaded_before_the_holders_of_one_uri_are_refused`.
