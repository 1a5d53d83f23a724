# A takeover made `choose_by_key` choose another member

Found by a model that tested real processes. After four takeovers without a failed call, 121 to 149 of about 820 keys were not at their member. `Reconnecting::ready` took up to 980 ms.
After a restart whose loader failed for the earlier object, `Reconnecting` never looked its URI up.

**Cause.** `Reconnecting` took every `Restoring` reference for a failed host that its session still pings. It made no call, so its restoration waited with the idle ones.

**Fix.** `current` expedites the restoration. `choose_by_key` waits while nothing has failed since the host's planned stop or its successor's handshake. A refused restoration starts a lookup.

**Cost.** After a planned stop whose address stays silent, `choose_by_key` waits until the first handshake times out, for up to `handoff_timeout`.

**Tests.** `keys_of_a_member_wait_for_its_successor_unless_its_port_is_closed`, `reconnecting_looks_its_uri_up_once_the_earlier_object_has_failed_to_load`.
