# A usage error was not JSON with `--json`

**Found by** a model that tested the operator's tools.

**Symptom.** `--timeout 5 --json` printed plain text.

**Cause.** The option parser exited by itself.

**Fix.** Its error goes through the common report.

**Tests.** `report_a_usage_error_as_json`.
