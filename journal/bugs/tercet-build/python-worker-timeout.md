# The Python example worker reported a timeout with an unknown variant

- **Found by:** a model that tested the clients.
- **Symptom:** The action got `INVALID_ARGUMENT` and no logs. So did any action with an input directory.
- **Cause:** A timeout had become a field of `JobResult`, and the gateway lists directories among the inputs. No test had either.
- **Fix:** The example sets `has_timed_out`, and creates directories.
- **Test:** `crates/tercet-python/tests/test_grid.py`: `test_python_worker_reports_a_timeout_with_its_logs`.
