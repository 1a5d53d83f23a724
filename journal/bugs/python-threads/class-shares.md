# Python's handler threads ignored the weights of traffic classes and a caller's limit

- **Found by:** a model that tested the clients.
- **Symptom:** A class of weight 8 got 19% of the thread time beside one of weight 1 with more callers, and 26 to 33% beside one with long
  methods. One caller with four classes held all 64 threads. With 5,000 waiting callers, the host lost over two thirds of its rate.
- **Cause:** A full pool has one free thread, so every caller with three was skipped. Methods were charged at their end, for at most 0.25 s.
  A caller's threads were counted for each class, and each admission sorted all callers.
- **Fix:** [A class has a share of the threads](../../decisions/applications/python-thread-shares.md). A caller without a thread also gets
  an additional one after 1 s behind callers that have several (K36).
- **Cost:** Up to a quarter of the threads stay free while one caller of a class waits at its limit.
- **Test:** `crates/tercet-python/tests/test_classes.py`; `test_thread_pool.py`: `test_long_methods_of_two_givers_leave_a_thread`.
