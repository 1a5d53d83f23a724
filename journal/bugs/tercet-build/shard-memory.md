# A shard kept the output lists of finished jobs

Found by a model that tested the build cluster. 180 actions with 20,000 outputs each left 600 MiB; the bound was about 13 GiB.

**Cause.** The shard kept the last 4,096 results, whatever their size and age.

**Fix.** It keeps a result for 60 s, within 32 MiB in all. A client that already waits gets its result regardless.

**Test.** `shard_keeps_a_bounded_size_of_results`.

The test first sent its 48 MB through a real shard, and failed on loaded cores when that took longer than the 60 s of retention. It now runs
in virtual time. `shard_keeps_a_small_result_but_not_one_beyond_its_bound` checks a real shard with one result, whose message is far smaller than its memory.
