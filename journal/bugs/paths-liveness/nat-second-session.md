# Sessions that were started toward a NAT mapping neither followed nor shared it

**Found by** a model that tested the core behind a real gateway.

**Symptom.** A worker with several partitions starts further sessions to the mapped address of a host behind NAT. If the host listened, they reported
a closed port after a rebinding, or never answered again without TCP. Once the host's own session had closed, further gifts of its objects failed.

**Causes.** An initiator looked for the dialled address among the host's advertised ones after it had added it there itself. And only sessions that the host had started
shared their address with other partitions.

**Fix.** The initiator checks the list that the host has sent, and shares a mapped address that carries its datagrams.

**Tests.** `start_a_session_through_the_nat_mapping_of_another_and_follow_its_changes` and `use_a_nat_mapping_until_its_last_session_has_closed`.
