# A worker refused a job while it removed a finished job's files

**Conclusion.** A worker now waits for the files of finished jobs after either result of its check for space.

`job_keeps_its_slot_until_a_finished_neighbor_has_freed_its_space` failed once under load, with `InsufficientSpace`. The worker waited only if the free space and
the size of its directory together sufficed. A file that is being removed counts in neither. That cause was found by reading the code, and no deterministic test shows it.
