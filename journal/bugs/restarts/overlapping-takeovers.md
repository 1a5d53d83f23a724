# Two overlapping takeovers of a build node block each other

- **Found by:** models that tested restarts on real processes.
- **Symptom:** Of two `tercet-build shard --take-over` commands some milliseconds apart, sometimes neither served.
- **Cause:** The second locked the node's directory between the predecessor's exit and the first one's attempt, and then waited for the first to hand the node over.
- **Fix:** With `--take-over`, that lock always follows the start of the node.
- **Test:** `second_successor_leaves_the_directory_to_the_first`
