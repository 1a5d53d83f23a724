# A shutdown breaks the persistent references of holders that the host had dialled

- **Found by:** models that tested restarts on real processes.
- **Symptom:** After `shutdown` and a restart of a host with 8 threads, 4 to 14 of 16 references were `Broken(Session(Shutdown))`.
- **Cause:** Partitions closed one by one. The holder of a closed one looked for the successor at once, and an open one refused its credential.
- **Fix:** All partitions close under their locks at once, as in a planned restart.
- **Test:** `shutdown_refuses_no_holder_of_a_partition_that_has_closed`
