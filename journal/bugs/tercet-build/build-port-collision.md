# Two nodes of a grown cluster stored the same port

Found by a model that tested the operator's tools. After `cluster` was restarted with more shards, it never started again.

**Cause.** A new node took any free port, and the ports of the nodes that start after it were free.

**Fix.** A new node avoids the ports in the URI files of its neighboring directories.

**Test.** `new_node_leaves_its_stopped_neighbors_their_ports`.
