# Many gifts that resolved at once closed their session

Suspected by the model that tested authority, and then reproduced in a test: 4,000 gifts of one unconfirmed reference closed a healthy
session with a buffer limit of 256 KiB. About 200,000 would do so at the default.

**Cause.** `Resolve` frames counted as control frames, whose excess shows that a peer does not acknowledge them.

**Fix.** They count as data, like the replies that carry certificates. The gifts that the node itself has sent bound their number.

**Test.** `keep_a_session_whose_placeholders_resolve_at_once`
