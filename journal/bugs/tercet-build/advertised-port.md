# A node with `--advertise` and no port of its own was unreachable at its first start

Found by a model that read the build cluster's code.

**Cause.** It listened on a random port. Only its second start took the advertised one, from its URI file.

**Fix.** Without a port in `--listen`, it listens on the advertised port.

**Test.** `node_without_a_port_listens_on_the_advertised_one`.
