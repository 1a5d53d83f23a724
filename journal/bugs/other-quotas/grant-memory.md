# A grant cost its host 12 KB for each reference

Found by the model that tested authority. 60,000 references with a grant of 448 empty names took 730 MiB, outside every account.

**Cause.** The limit counts one byte for an empty name, but each name took 24 bytes.

**Fix.** A grant keeps its names encoded in one buffer. Duplicates stay, because the MAC of a stored certificate covers them.

**Test.** `grant_costs_a_reference_no_more_than_its_encoded_size`
