# Results with a reference escaped their session's limit

Found by the model that tested authority. A paused caller with 4,000 results of 60,000 bytes and one reference each held 229 MiB of its
host, against a limit of 32 MiB.

**Cause.** The handlers of a suspect caller are left to finish, and only results without attachments were then discarded.
Descriptors did not count towards a result's size.

**Fix.** One rule covers all results, and their size includes their references and streams. A discarded result releases them.

**Cost.** A suspect caller now also loses such results beyond its share, as `OutcomeUnknown`.

**Test.** `limit_the_results_with_attachments_of_a_suspect_caller`
