# Replaced results returned after a downgrade and a second upgrade

Found by a model that tested the operator's tools. 44 of 60 lookups gave a result that the other release had replaced.

**Cause.** The releases place a record on different shards, and leave the other copy ([stale-result](stale-result.md)). Versions
alone did not help: they ordered a record of an earlier release before every new one.

**Fix.** A copy without a version makes the lookup a miss unless all copies are equal.

**Test.** `conflicting_records_without_versions_are_a_miss`.
