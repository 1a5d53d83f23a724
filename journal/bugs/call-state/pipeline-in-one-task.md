# `commit` overtook the pipelined writes that its task had just detached

- **Found by:** a model that tested [the wait for a recall](pipeline-to-third-node.md) on real processes.
- **Symptom:** One task detached `open`, a write on its pipelined reference and `commit`, without an `await`, and its process was killed. `commit` ran without the write in 3 of 3 runs.
- **Cause:** A reference sends all of its calls at once. `commit` therefore reached the callee before the write, and the callee stopped its queue behind `commit`.
- **Fix:** After a call on a promise is detached, the next call on another reference first sends the queued ones.
- **Cost:** Such pipelines now wait for each other, as those with an `await` between them did (K612). On loopback, 1,000 took 2.1 s instead of 1.4 s, in one run each on a busy machine.
- **Test:** `run_only_the_calls_before_a_pipelined_one_if_all_are_made_between_two_polls`.
