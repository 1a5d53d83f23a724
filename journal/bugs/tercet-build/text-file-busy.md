# A tool failed with "Text file busy", and its empty output was cached

Found by a model that tested the build cluster. With no fault, 0.1% to 2% of concurrent actions that ran an input through a shell
failed to start it. In a pipeline the exit code was 0, so the empty output was cached.

**Cause.** The worker had inputs open for writing while it started other jobs' commands. A new process holds a copy of every
descriptor until its `exec`, and Linux refuses to run a file that is open for writing. The worker repeated only its own `exec`.

**Fix.** An input is open only for one write of at most 1 MiB, under a lock that starting a process takes exclusively. No such
descriptor exists when a process is created, and the repetition is gone. Waiting for earlier spawns to return was rejected: `vfork`
releases the parent before the child has closed its descriptors.

**Cost.** A worker starts one process at a time, and writes no input meanwhile.

**Tests.** `worker_holds_no_descriptor_of_an_input_while_its_download_waits`, and the actions of `check-bazel.sh` that run a tool. A
test with 64 concurrent jobs passed without the fix, and was dropped. The Bazel actions show the bug by chance: in 1 of 3 builds without
the fix, and in 0 of 2 while their program had an absolute path.
