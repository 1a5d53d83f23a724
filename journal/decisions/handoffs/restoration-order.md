# Restorations wait in two queues

A model that tested real processes found that a successor took 638 MiB for 320,000 references that had taken 154, and that half of a scheduler's gifts timed out behind the
loads of its 60,000 idle references. A holder presented all its tokens at once, and the host spawned a task for each.

**Conclusion.** A holder keeps at most 256 idle tokens unanswered, and presents those with a waiting call or gift first. The host keeps a request as an entry of `LoadQueue`, and has a task
only for each running load. `Expedite` moves a key to the front of its holder's turn. The same cases now take 165 MiB after 144, and the slowest gift's first call takes 0.1 s.

| Option | Why it lost |
|---|---|
| Only a window at the holder | 6,000 holders fill any useful window at once, and an urgent reference still waits a turn for each token before it. Holders of 0.4.0 have none. |
| One task for each key, in its first holder's turn | A holder with a long backlog delays every other holder of the same object. |
| A window of tasks at the host | Objects that are loaded would wait behind slow loads. |
| Urgent loads before those of all other holders | A holder could declare all its loads urgent. |

`Expedite` has no feature bit, since a holder acts the same if a host of 0.4.0 skips it. It repeats the token, so that an export need not store its key.

**Tests.** `request_the_object_of_a_called_reference_before_those_of_idle_ones`, `called_reference_is_restored_before_the_idle_ones_of_its_holder`, and those of `load_queue.rs`.
