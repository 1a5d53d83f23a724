# `shutdown` returned before the objects were dropped

- **Found by:** a model that tested the clients.
- **Symptom:** A process awaited `shutdown` and exited. Objects with a `BufWriter` lost lines whose calls had returned: in 10 of 10 runs
  with `start_on_thread` and a long poll in progress, and in 11 of 60 with `start`, destructors of 1 ms and `process::exit`.
- **Causes:** An interrupted handler keeps its object until its runtime is dropped, which the node's own thread did after it had woken
  the program. And nothing waited for a destructor on a driver that the watchdog had replaced.
- **Fix:** Other threads wait until the node's own runtime has dropped its handlers. The shutdown also waits for running destructors, until
  its deadline and for at least 1 s.
- **Rejected:** Joining the thread or the replaced drivers. A blocking job or handler that never returns would then hold the shutdown.
- **Failed attempt:** A signal after `shutdown_background`. That closes the blocking pool before it drops the tasks, so the
  `spawn_blocking` jobs of destructors never ran, as a model that tested the fix found.
- **Remains:** On the program's runtime, the node does not abort an interrupted handler, so its object lives until that runtime is
  dropped. `ShutdownReport` counts such calls.
- **Spawned tasks (K5):** On the node's own thread, the tasks that handlers had spawned were dropped just after `shutdown` had returned. The
  shutdown now waits for the drop of the whole runtime, which replaced the guard in each handler's task. That includes blocking jobs, since the last
  write to a `tokio::fs::File` is one, but only until the shutdown's deadline. Tokio has no hook between its drop of the tasks and its wait for the jobs.
  It does fire its remaining timers there, so the waker of an endless timer starts the watchdog of that deadline. `num_alive_tasks` is no substitute:
  it falls before a task's destructor runs.
- **Test:** `tests/api/scheduling.rs`: `shutdown_waits_for_a_running_destructor_until_its_timeout`,
  `shutdown_of_a_node_on_its_own_thread_drops_the_objects_of_interrupted_handlers`, `shutdown_of_a_node_on_its_own_thread_drops_the_tasks_that_handlers_have_spawned`,
  `blocking_job_that_never_returns_delays_a_shutdown_only_until_its_timeout`, `shutdown_ends_in_a_task_on_the_nodes_own_thread`,
  `object_of_an_interrupted_handler_can_use_the_blocking_pool_in_its_destructor`.
