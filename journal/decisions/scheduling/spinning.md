# Polling between close packets

**Conclusion.** The driver polls only between close packets.

**Problem.** One call at a time took 105 µs against a floor of 88. User code was a fifth of the profile; the rest was mostly
sleeping and waking, so no change to the call path could close the gap.

**Options.** Polling after every short idle period would keep a core busy from about 20,000 wake-ups a second. A token bucket
instead earns 25 µs for each wake-up that polling avoids and 2 µs for each short sleep, and pays for the time polled.

| Five alternating runs, with other changes | Before | After |
|---|---|---|
| p50, µs | 137 (126–147) | 22.2 (21.6–24.8) |
| Host CPU a call, µs | 55.7 (54.3–62.6) | 24.6 (23.1–28.4) |

The gain needs a peer within about 25 µs, so a grid on a real network will not see it. Any system gains as much by polling,
which the benchmark's `polling` variant shows. The first version used tokio's clock and never ended when time was paused.
