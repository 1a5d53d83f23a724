# Handlers that block

**Conclusion.** A watchdog replaces a driver that user code blocks.

## Problem

The driver polled each handler on its own task. A handler or destructor that slept for 2 s on one of four threads delayed
every other peer by 2 s, and so did a handler that blocked after its first await. The driver also took events in batches, and
polled none while a revocation waited for any handler to start.

The second case shows that spawning alone is no fix. While one tokio worker is blocked and the others are parked, nothing
polls sockets or timers. The task that a worker woke last also cannot be stolen; tokio 1.51 allowed that and later reverted it.
Either design therefore needs a thread outside the runtime.

## Options

1. **Inline, with a watchdog.** The driver takes one call at a time, so it holds nothing else while user code runs. A watchdog
   thread replaces a driver that has work and has made no progress for 5 ms, and unparks a worker.
2. **A task for each call** (ade0b9e, removed in 169fdea), with the same watchdog.

Median and range of three alternating runs, on seven cores of a busy virtual machine.

| Load | Before | Inline | Spawned |
|---|---|---|---|
| `cores pipelined_2`, k calls/s | 959 (794–1,030) | 1,247 (1,230–1,400) | 145 (142–160) |
| `cores fan_in_2`, k calls/s | 108 (99–130) | 147 (145–188) | 104 (100–163) |
| 64 calls in flight on one reference, 4 threads, host µs a call | 1.7 (1.5–1.8) | 1.8 (1.7–2.0) | 25 (24–27) |
| 64 peers, 4 threads, host µs a call | 14 (14–14) | 18 (17–19) | 34 (32–34) |
| One call at a time, host µs a call | 45 (41–45) | 45 (44–46) | 42 (40–50) |
| 200 µs handlers on 64 references of one peer, k calls/s | 18.6 (18.5–18.7) | 19.1 (18.6–19.2) | 18.6 (17.7–18.6) |

Both new columns include partitions, which explain the gain in the first two rows and probably the cost in the fourth: four
drivers sleep more often than one.

## Choice

Inline. With a handler blocked for 90 s, 20 other peers had a p99 of 0.9 ms and a maximum of 32 ms (one run). The longest
call of another peer in a load test was 1 to 38 ms over nine blocks at the three sites.

- Drivers never wake the watchdog, since that would add a system call to each sparse call. It checks every 40 ms, and every
  5 ms while it sees a busy driver. A current-thread runtime has no watchdog.
- The average poll time of each object is gone. When a driver's handlers average over 25 µs and more calls wait, helper tasks
  run the same loop on the same queue.
- Each call still takes the partition's lock once on the host. That is about 2% of a pipelined call. Taking runs of calls
  would leave finished replies behind a blocked handler, and was not built. A lone call takes 12 locks on both sides together,
  where it took 21.
- A handler that blocks after its first await is logged only when that poll returns.
