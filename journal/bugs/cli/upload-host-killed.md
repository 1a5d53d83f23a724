# `tercet call` exited with 0 although its upload had failed

**Found by** a model that tested the operator's tools.

**Symptom.** A method returned before it had read its `$file`. The command exited with 0 when the host was then killed,
the file had a read error, or a partition held up the last bytes. With `@-`, a `$file` of `-` was uploaded empty.

**Cause.** The command waited only until the library had dropped the source, for any reason.

**Fix.** The command waits for the end of each outgoing stream, which only the receiver's `Stop` makes a success, and
records errors of the source. Standard input can be claimed once. A host that drops the stream by itself still gives
status 0: the protocol does not tell that from reading to the end, and a method may not need the data.

**Tests.** `exit_with_5_if_an_upload_fails_after_its_call`, `read_standard_input_only_once`.
