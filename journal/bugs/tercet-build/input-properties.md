# Node properties of inputs were ignored

Found by a model that tested the build cluster. An input's `unix_mode` and `mtime` were neither applied nor refused, and the result
was cached.

**Cause.** Only the properties of the action and the command were checked.

**Fix.** A file, link or directory with properties gives `INVALID_ARGUMENT`.

**Test.** `node_properties_of_inputs_are_invalid`.
