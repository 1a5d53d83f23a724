# `tercet call` discarded a download because a reference in its result was broken

**Found by** a model that tested the latest fixes.

**Symptom.** A result had a healthy stream and a reference whose host was dead. The command exited with 5 and wrote no
file.

**Cause.** An earlier fix read object IDs beside the downloads, and the first error of either dropped the other.

**Fix.** The error of a reference is reported after the transfers.

**Tests.** `complete_a_download_beside_a_broken_reference`.
