# A large log makes a takeover last seconds, and its report wrong

- **Found by:** models that tested restarts on real processes.
- **Symptom:** With a million logged revocations, the slowest call took 2.3 to 2.6 s, and `is_handed_over` was false although the successor served.
- **Cause:** The successor decoded the whole log in the pause, and the predecessor took 1 s of silence for a failure.
- **Fix:** `StateDecoder` keeps what the successor's check has decoded. The chained checksum shows whether the file still starts with those blocks. The slowest call
  took 0.21 s. Once it has released the directory, the predecessor waits up to 10 s for the successor's answer or end.
- **Cost:** A log that is compacted between the check and the handover is still decoded in the pause.
- **Test:** `decoder_continues_a_grown_file_and_restarts_with_a_replaced_one`, `report_the_handover_to_a_slow_successor`
