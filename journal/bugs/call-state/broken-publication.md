# A dropped local call ended a publication

Found by the models that tested authority and ordering. A host dropped the `Call` of a refused call on a reference that it had
published. Lookups then failed with `CallDropped`, and the object was dropped.

**Cause.** A publication is a gift of the program's own reference, and [a break had no position](calls-before-break.md).

**Fix.** A publication requires no earlier call, and such a gift outlasts a truncation at the holder and at the host, also if the
dropped call preceded it.

**Test.** `keep_a_publication_whose_reference_breaks`
