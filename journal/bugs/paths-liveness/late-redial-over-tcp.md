# A holder without UDP found the successor of a planned stop 0.4 s late

- **Found by:** a model that tested restarts on real processes.
- **Cause:** Only datagrams were repeated at the pace of the outage. The backoff of refused dials also delayed the full handshake after a rejected ticket.
- **Fix:** Refused dials follow that pace if datagrams do not reach the address, and the dial after the first accepted one starts at once.
- **Cost:** Up to 50 refused dials a second for each such holder, falling after 0.64 s.
- **Test:** `redial_the_successor_of_a_planned_stop_within_a_small_part_of_the_outage`.
