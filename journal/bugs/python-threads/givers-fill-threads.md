# The long `def` methods of two givers hold every Python handler thread (open)

- **Found by:** a model that read the fix of [gift-behind-threads](gift-behind-threads.md).
- **Symptom:** One giver runs 48 methods, and 12 ahead of gifts; a second runs 3 and 1. Another caller's call then times out.
- **Cause:** Each share is 3/4 of the free threads, so four shares take all 64, and a giver has two. Only a thread that waits for a stream
  or a call is replaced, not one that computes, sleeps or waits for a lock.
- **Considered, not built:** Keeping the last thread for a caller without one only raises the number of shares to five. Replacing
  every long method would remove the limit on the threads that compete for the GIL.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_long_methods_of_two_givers_leave_a_thread` is expected to fail.
