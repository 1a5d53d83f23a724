# No process serves after a takeover

- **Found by:** models that tested restarts on real processes.
- **Symptom:** The predecessor had stopped, and its successor failed: after 20 s behind a slow handler, for lack of descriptors with more threads, or with sockets of a removed container.
- **Cause:** The start applied its ordinary timeout and errors after the handover. Its checks counted the predecessor's sockets, and compared addresses but not networks.
- **Fix:** The checks count the successor's own partitions, and refuse an owner whose address is free in this network namespace, which needs no new message. After the
  handover, the wait for the lock has no timeout, and each failed step is logged and repeated. A handover from systemd is taken only once the directory has been read.
- **Test:** `successor_outlasts_a_slow_handler_and_an_unreadable_directory`, `successor_checks_the_descriptors_of_its_own_partitions`, `successor_refuses_sockets_of_another_network`
