# Handlers that blocked on nested calls stopped the node for good

- **Found by:** a model that tested a node inside an ordinary program.
- **Symptom:** 200 handlers waited in `block_in_place` for calls to another node. None ended, and no new client was served.
- **Cause:** After 32 replacements the blocked driver stayed, and only a driver delivers the replies and timeouts that the others
  awaited.
- **Fix:** A blocked driver is always replaced. While 33 are blocked in a partition, or its part of 448 in the node, the current
  driver starts no user code.
- **Test:** `tests/api/foreign_code.rs`: `handlers_that_block_on_nested_calls_do_not_stop_the_node`.
