# A worker's batch calls throttled its interactive calls

**Found** by a directed test: one worker offers a host three times its capacity on a batch reference, and makes three calls at a time on an interactive one.

**Symptom.** In 8 s, 41 of 327 interactive calls failed as `Throttled`, and 51 of 69 with 64 batch references. From another worker, none of 1,890 failed.

**Cause.** The host refuses by class, but the caller had one backoff for its session, and did not know a reference's class.

**Fix.** A `Class` frame precedes the `Confirm`, and the session has a backoff for each class. The calls of an unconfirmed reference wait in any backoff, for
one round trip; otherwise new references would escape it. Exempting the references with recent results would need no frame, but most references of a job are new.

**Test.** `back_off_only_in_the_traffic_class_that_is_overloaded`, whose last case has the earlier behaviour.
