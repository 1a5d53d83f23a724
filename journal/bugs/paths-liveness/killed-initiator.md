# With one protocol blocked, calls to a killed host waited for their timeout

**Found by** a model that checked histories (no UDP), and one that tested the core (no TCP).

**Symptom.** Calls ended as `Timeout` after 30 s instead of `PortClosed`, if UDP was dropped and the killed host had dialled the caller, or if
TCP was dropped.

**Cause.** Only a refused dial reported a closed port, and without UDP only after a dial of the same side had succeeded.

**Fix.** A dial that gets no answer counts if the UDP port is closed and no dial has ever succeeded. A responder's refused dial counts once the
initiator has closed its connection and missed its renewal, and its unanswered one after that renewal too. Without this wait, a model that
reviewed the fix had calls to live workers end as `PortClosed`.

**Cost.** These reports take about 5 s at an initiator and 11 to 15 s at a responder, not 2 s. A live initiator behind a firewall refuses dials too, and returns only for its renewal,
so an earlier report would end calls that succeed.

**Tests.** `report_a_killed_initiator_without_datagrams_once_its_renewal_is_overdue` and
`report_a_killed_process_whose_firewall_drops_connections` in `rpc/tests/links/liveness.rs`.
