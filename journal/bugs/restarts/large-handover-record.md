# A takeover loses a record that exceeds the socket's buffer

- **Found by:** models that tested restarts on real processes.
- **Symptom:** With 5,000 references at one giver, 8 of 8 takeovers failed every unredeemed certificate, and reported no interrupted call.
- **Cause:** The supervisor raced the handover against the end of its partitions, which the handover itself causes. The whole write also had a timeout of 1 s.
- **Fix:** The handover runs outside that race, and only 10 s without progress end the write.
- **Test:** `record_beyond_the_socket_buffer_is_handed_over_and_reported`
