# The grid without polling

**Conclusion.** The grid uses default settings and the library's failure detection.

With faults planned, each scheduler called every peer every 1.5 s, and spent 4,340 bytes a handoff. The grid also raised
`max_connections`, precomputed keys, prestarted threads and split wide jobs. All of that is gone: it uses `Reconnecting`,
`ReferenceState` and the default settings.

## Results on one machine

Seconds from a signal to the host until a peer's reference is not healthy, as the median and range of nine trials:

| The peer | SIGKILL | SIGSTOP |
|---|---|---|
| Awaits a long call | 0.69 (0.23 to 1.14) | 2.08 (1.52 to 2.49) |
| Makes a call | 0.04 (0.03 to 0.06) | 1.64 (1.62 to 1.65) |
| Gives the reference to a node without a session | 0.14 (0.12 to 0.16) | 2.52 (2.51 to 2.53) |
| Gives it to a node with a session | 0.20 (0.17 to 0.32) | 2.52 (2.52 to 2.53) |

A node with 6,400 idle `Reconnecting` handles used 1.8% of a core (1.7 to 1.9 in three periods of 40 s).

`restarts.toml` with only its kill and its address swap, 45 s at 20,000 handoffs a minute on seven cores, three runs
alternating with three without faults:

| | With faults | Without |
|---|---|---|
| From a shard's process start until a scheduler has its objects again, s | 0.25 (0.03 to 0.51) | |
| p99 of unaffected jobs, ms | 2.72 (2.66 to 2.78) | 2.82 (2.62 to 2.91) |
| Scheduler bytes a handoff | 775 (773 to 775) | 785 (785 to 786) |

## Rolling restarts

The whole of `restarts.toml`, whose jobs take up to 5 s, failed no job. `peak` on 112 machines, with ten restarts a
second and 1 s to drain, failed 334: its jobs run for up to 120 s on up to 32 shards, and used up their four attempts.
No short schedule lets such jobs finish. The scheduler now does not count an attempt during which one of the job's
shards drained. That is a change of policy: those jobs are still cut off and started again.

## The harness's own cost

`peak` cut to 900 workers and 37,500 calls a second, without artifacts; three alternating runs of 12 s:

| Variant | Worker cores | Shard cores |
|---|---|---|
| As it is | 0.96 (0.94 to 1.04) | 0.76 (0.75 to 0.81) |
| One `timerfd_settime` for each wake-up, and the heartbeat on another timer's wake-up | 1.07 (0.99 to 1.14) | 0.85 (0.79 to 0.90) |
| That, and glibc's `tcache_count` at 128 | 1.10 (0.87 to 1.11) | 0.87 (0.70 to 0.87) |
| The second variant with `--harness-only` | 0.33 (0.31 to 0.39) | 0 |

Neither change gained anything, and the larger cache doubled a worker's memory, so neither was kept. The harness is about
a fifth of the total, but its own functions were only 6% of a profile. The rest is presumably the timed wake-up that
starts each burst, which open-loop load needs.
