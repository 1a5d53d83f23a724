# A call to a live node behind NAT ended as `PortClosed`

- **Found by:** a model that tested paths on real processes in network namespaces.
- **Cause:** A source with the port of the advertised name counted as the node's own socket. The errors of a NAT that preserves ports then counted as the node's.
- **Fix:** A node that holds a reference to that peer resolves the name, and compares it with the source. Until then it trusts no closed port.
  Treating every named node as mapped would have ended the quick detection of killed ones.
- **Cost:** One DNS query for each such session. A killed named node that only calls is suspect after its silence, not at its closed port.
- **Test:** `call_a_named_host_whose_nat_mapping_is_lost`, `report_the_closed_port_of_a_host_that_sends_from_the_address_of_its_name`.
