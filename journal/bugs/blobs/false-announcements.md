# One peer's false announcements stop the fetches of its neighbors

**Found by** a model that read how gateways divide their imports.

**Symptom.** Among three peers, one announced every 10 ms that it was importing every piece. A fetch of 8 MiB from a healthy host had not ended after 60 s.

**Cause.** An announced piece is not requested from a farther source until the import is overdue, and each announcement started that time again. The liar had
no piece, so it was never late with one. Only the escape after 8 s without progress fetched anything, and its first piece ended it.

**Fix.** Only a peer's first announcement of a piece counts.

**Rejected.** Distrusting a peer whose import is overdue: what a peer has is known only from its latest offer, and an honest gateway behind a full link is often late.

**Test.** `false_announcements_of_imports_delay_a_fetch_only_once`.

**Also tested.** With 16 such peers as the gateways of every level of `zone/rack/machine`, four fetches of 8 MiB took 5 to 9 s on a shared machine, since
one further gateway is promoted every 2 s. A revocation during the host's restart ended its fetch, but as `BlobError::Call`; it is now
`BlobError::Reference`, as without a restart.
