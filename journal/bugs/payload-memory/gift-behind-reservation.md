# A gift waited for the other reservations of its giver

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** A gift waited 20 s behind a call that reserved 1 KB, while two long polls had reserved the session's share.
- **Cause:** A waiting reservation did not count as a lack of room.
- **Fix:** After 2 s, the reservation of a call that another session's gift awaits has twice the share.
- **Test:** `delay_a_gift_only_briefly_for_the_other_reservations_of_its_giver`.
