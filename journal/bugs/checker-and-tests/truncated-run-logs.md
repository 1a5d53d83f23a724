# A report passed although logs of its run had lost data

**Found by** a model that tested the operator's tools.

**Symptom.** `tercet-grid report` passed after the end of `faults.jsonl`, with the record of a crash, was cut off, and
after the measurements of a killed process were removed.

**Cause.** These logs may end anywhere after a kill or a power loss, and nothing recorded their lengths.

**Fix.** `machine.json` records the length of each log at the end of the run. A shorter or absent log makes the run
void. The logs are read twice more.

**Tests.** `report_is_void_if_a_log_has_lost_its_end`.
