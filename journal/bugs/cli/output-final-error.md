# A failed message stream replaced its `--output` file

**Found by** a model that tested the operator's tools.

**Symptom.** A stream that ended with its sender's error emptied the existing file.

**Cause.** `write_lines` committed after a final error too, and a test asserted that.

**Fix.** A final error fails the replacement. Standard output still gets the messages before it. The test now expects
the old file.

**Tests.** `print_messages_as_lines_and_report_the_final_error`.
