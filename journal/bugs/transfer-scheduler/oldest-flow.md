# A series of short transfers kept the share of the oldest one

**Found by** a model that fixed the starvation of streams within a session.

**Symptom and cause.** An eighth of a full link goes to the oldest session. One that kept sending short payloads stayed the oldest, so another session's long download got no byte.
Any long transfer but the oldest also waited for as long as shorter ones arrived.

**Fix.** A session's age restarts when one of its transfers is about to end. One in 16 grants of that share goes in turn to the sessions that have waited for a second.

**What failed.** Restarting the age at every grant by priority made equal streams of unknown length take turns, and all end late.

**Test.** `serve_every_long_transfer_beside_a_session_with_endless_short_ones` in `transfer/tests.rs`.
