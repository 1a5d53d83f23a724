# One interrupted handler loses its object's buffered writes

- **Found by:** a model that read the journal, and then showed it on real processes.
- **Symptom:** With a long poll in progress, `shutdown` and `process::exit` left 0 of 100 confirmed lines in the file of a `BufWriter`.
- **Cause:** On the program's runtime, nothing ended the handler, which kept its object.
- **Fix:** The shutdown [aborts it](../../decisions/handoffs/end-of-an-instance.md), and waits for the destructor.
- **Cost:** A shutdown that interrupts a handler which ignores its cancellation takes 0.5 s longer.
- **Test:** `shutdown_aborts_an_interrupted_handler_and_drops_its_object`
