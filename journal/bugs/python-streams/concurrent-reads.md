# Concurrent reads of a Python stream got its items in any order

- **Found by:** a model that read the journal.
- **Symptom:** An item that arrived between the polls of two waiting reads went to the second.
- **Cause:** Whichever read was polled first took the next item.
- **Fix:** The reads of an event loop queue in the order in which their waits begin. One whose wait is cancelled leaves the queue, and a
  blocking read passes all, so neither can delay others for good.
- **Test:** `crates/tercet-python/tests/test_streams.py`: `test_waiting_reads_get_items_in_the_order_of_their_waits`,
  `test_read_that_is_not_being_waited_for_delays_no_other`.
