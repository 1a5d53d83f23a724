# Calls timed out although their handlers reported progress

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** A report after 3.6 s did not restart a timeout of 30 s. An unread upload timed out in spite of a report every second.
- **Cause:** A report within an eighth of the timeout was discarded, and none reached the timers of the call's streams.
- **Fix:** An early report is deferred to the end of that eighth, and each report counts as a read of the call's uploads.
- **Test:** `restart_the_timeout_for_an_early_report_of_progress` and `keep_an_unread_upload_while_its_handler_reports_progress`.
