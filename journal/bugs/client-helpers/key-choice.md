# A new `ReplicaSet` mapped a key to the first member that connected

- **Found by:** a model that tested the client helpers.
- **Symptom:** An established reader did not find half of the keys that new processes had stored.
- **Cause:** A member in its first connection attempt counted as failed.
- **Fix:** `choose_by_key` waits for that attempt, within `handoff_timeout`.
- **Cost:** The keys of a member that is silent from the start wait up to `handoff_timeout`, once.
- **Test:** `tests/api/replicas.rs`: `new_set_chooses_the_member_of_the_key_and_not_the_first_to_connect`.
