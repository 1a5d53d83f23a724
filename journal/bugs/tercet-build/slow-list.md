# A gateway whose list takes over 2 s to read confirms no write

Suspected by a model that reviewed the lease on the list of shards, and shown with a FIFO in the list's directory. Each write and each miss fails with `UNAVAILABLE` after 30 s.

**Cause.** The lease lasts 2 s from the start of a reading, so it has ended by the time that a slower reading does.

**Open.** Other gateways confirm files on a new shard 2 s after it joins, and a reading that began earlier can lack that shard. A lease from the end of the reading would
report those files as missing. A longer one needs a longer delay at every join and every gateway's start. Keep the list on a local disk.

**Test.** `client_confirms_a_write_although_each_reading_of_its_list_takes_over_two_seconds` is expected to fail.
