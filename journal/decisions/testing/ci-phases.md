# How to keep real-time tests from failing CI

**Conclusion.** CI builds everything first, beside the deterministic checks, and runs the tests that have real-time limits afterwards.
Tests that depended on timing were changed or removed, and nothing is retried. The tests of planned restarts still need their
holders to answer within the product's 1 s, which took up to 196 ms beside other load, and failed only at load averages above 200.

## Method

Each test binary of `tercet` and `tercet-cli` ran repeatedly with 32 threads on 16 shared cores, at load averages of 120 to 690. Load alone
found two causes. Stopping the test process with `SIGSTOP` for 50 to 400 ms, every 400 ms on average, found four more within minutes.

| Test | Cause | Change |
|---|---|---|
| `published_references_are_restored_within_max_concurrent_loads` | [A spawned child held the port](../../bugs/restarts/port-held-by-a-child.md) | In the product |
| `eviction_ends_earlier_tokens_but_not_later_ones` | The holder could restore its reference before the eviction, which then ended one session | The holder's runtime is stopped meanwhile |
| `idle_session_with_one_reference_takes_at_most_3_kib` | Sessions shrink for 2.5 s, and it measured after 2 s: 3,058 to 3,078 bytes. On a stepped clock, the random keys still gave 3,021 to 3,050. | A stepped clock and fixed keys: 3,050 in 12 of 12 runs |
| `silent_host_is_suspect_in_time_on_a_long_round_trip` | 100 ms of slack | Removed. A simulated test has the same round trip and a tighter bound. |
| `timeout_names_the_earlier_call`, and the same for a gift | The host names the call after half of the timeout, which left 150 ms | Timeouts of 6 s |
| `calls_and_gifts_behind_an_interrupted_handler_never_run` | Its detached call could still be unsent at the suspension, and then ran at the successor | It waits until the handler runs |
| Users of `list_socket_inodes` | Found by reading: `/proc/net/udp` can skip rows while other sockets close | It reads the host's descriptors |
| `restart_races::gifts_promises_and_revocations_*`, `pause_either_process_at_each_step`, `successors_run_no_call_of_a_replayed_datagram` | The timeouts of 1 s for the suspension and the successor. One report showed a running handler that writes a file, and one a directory that was still locked, so a slow disk is likely but not shown. | Their directories are in memory, and CI calls `sync` after its builds |

With injected stalls on 8 loaded cores, `gifts_promises_and_revocations_*` still failed in 3 of 43 runs. Each report that was read at a
failure showed a suspension of 1 s, after which the guarantees allow it.

Four cluster scenarios of the simulator, among them the seed of `stampede_in_both_directions_keeps_the_link_busy`, printed the same
counters in three runs each.

## Options not taken

- **A setting for the suspension's timeout.** The tests would no longer check the default.
- **Idle priority for compilers instead of phases.** It does not separate the disk, or the simulator's own threads.
- **`TMPDIR` in memory for all tests.** The tests of replaced files and copied state directories need a file system that reuses inodes.
