# Ctrl-C made a host store a truncated upload as complete

**Found by** a model that tested the clients.

**Symptom.** After Ctrl-C during `producer | tercet call`, the host's `save` succeeded with a part of the data: in 7 of
80 runs for a method that returns afterwards, and in all 80 for one that returns at once.

**Cause.** The command catches the signal, and so outlives its producer. It sent the end of the pipe as the end of the
stream.

**Fix.** The end of any input but a regular file is sent only once the main thread has found that no signal has arrived.
That thread runs the signal handler first; a check on the node's thread could precede it. A producer that fails by
itself cannot be told from one that has finished, as in any pipeline.

**Tests.** `fail_the_upload_of_a_pipe_whose_producer_ends_with_the_same_signal`.
