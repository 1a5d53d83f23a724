# A dropped stream of a pipe took bytes of the next one

- **Found by:** a model that tested the client helpers.
- **Symptom:** A second reader of a FIFO missed the first line.
- **Cause:** The read waited on the blocking pool, and outlived its stream.
- **Fix:** A pipe, socket or terminal is read only once the runtime has reported it readable.
- **Test:** `tests/api/foreign_code.rs`: `dropped_stream_of_a_pipe_reads_no_more`.
