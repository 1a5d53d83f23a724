# A log subscriber stalled or stopped the node

- **Found by:** a model that tested a node inside an ordinary program.
- **Symptom:** With a full pipe as standard error, one refused lookup stalled the node. With a closed one, the subscriber panicked
  and the node ended.
- **Cause:** The driver called the subscriber itself, without a guard.
- **Fix:** A panic is caught. A thread writes the lines, and the caller waits for it until it has been busy for 250 ms, so lines
  keep their order and survive an exit. Beyond 1,024 waiting lines, further ones are discarded and counted.
  `Node::wait_until_stopped` reports the end of a node.
- **Cost:** A thread start for each burst of lines.
- **Test:** `tests/log_faults.rs`, and `node_whose_driver_has_panicked_says_that_it_has_stopped` in `tests/api/foreign_code.rs`.
