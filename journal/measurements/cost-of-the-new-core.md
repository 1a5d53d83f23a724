# What the new core costs

**Conclusion.** Figures of earlier versions on one machine.

The redesign had to leave no benchmark more than 5% worse than 38cb950. The first comparison, three alternating runs right after
the switch, showed fan-in at 8.1 against 12.5 µs, pipelined calls at 0.83 against 1.14 µs, a new peer at 147 against 167 µs and an
idle session at 3,146 against 3,970 bytes. The fan-in difference was mostly noise: both builds are bimodal by a factor of 1.5 on
these machines, so a median of three can land in either mode.

After tuning, five alternating runs on an idle machine (f663d0e):

| Scenario | 38cb950 | New core |
|---|---|---|
| `stampede`, 5,000 new peers in 1 s: p99, ms | 2.89 (2.67–9.16) | 2.72 (2.64–2.79) |
| `stampede`: host µs a peer | 153 (150–163) | 146 (141–148) |
| `handoff`, 20 ms round trip, first contact: p50, ms | 31 (30.9–31.1) | 30.9 (30.9–31) |
| `fan_in`, 1,000 peers: host µs a call | 8.41 (7.27–11.5) | 8.14 (7.96–11.6) |
| `pipelined`, 8 peers × 64 calls: host µs a call | 0.854 (0.823–1.31) | 0.973 (0.913–1) |
| `latency`, every system polls: p50, µs | 22.3 (22–25.2) | 24.4 (24.3–30.5) |
| `latency`, only Tercet polls: p50, µs | 21.7 (21.4–24.3) | 26.2 (24.8–26.3) |
| `bulk` upload: GB/s a core | 2.36 (1.71–2.5) | 2.4 (2.27–2.55) |
| `bulk` download: GB/s a core | 1.87 (1.49–2.07) | 2.09 (1.32–2.41) |
| Certificate, µs | 0.40 (0.39–0.55) | 0.55 (0.54–0.77) |
| Idle session, bytes | 3,147 | 3,429 |
| Creating a reference, µs | 1.58 (1.52–2.80) | 1.91 (1.80–2.07) |
| 8 cores, fan-in, thousand calls/s | 185 (158–205) | 672 (641–684) |
| 8 cores, pipelined, thousand calls/s | 819 (724–1,049) | 3,766 (3,424–3,923) |
| 8 cores, upload, GB/s | 8.30 (8.11–8.92) | 9.59 (8.00–11.0) |

The limit is missed for pipelined calls (14%), latency (21%), certificates (37%), new references (21%) and the idle session (9%).
The loss is not attributed to layers.

On one machine, in single runs at 4c55b55: `faults` passes (21 million calls, recovery 0.9 s). `peak`, scored for 40 s, has a job
p99 of 7.4 ms against a limit of 5.2. `wide` has 52 ms against 20: the grid no longer splits wide jobs, and the library does not
overlap the stages of one large message yet.
