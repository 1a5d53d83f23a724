# What the fixes of 0.3.0 cost

**Conclusion.** On one machine, release 0.3.0 takes about 7% more CPU time than 0.2.0, within the noise of single runs.

`stampede.toml` and `peak.toml`, unchanged, on one idle virtual machine of 32 cores, alternating between release 0.2.0 and 0.3.0. The
stampede ran eight times each, at commit 1a0d5c3, and the peak three times each, at 2ca8d2a. The cells are medians and ranges.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Stampede: first result p99, ms | 6.0 (3.8–13.8) | 8.4 (5.1–22.3) |
| Stampede: cores of the shards | 0.31 (0.30–0.34) | 0.33 (0.32–0.35) |
| Stampede: shard's memory, MiB | 15.6 (15.5–15.8) | 15.6 (15.4–15.7) |
| Peak: job p50, ms | 1.66 (1.66–1.87) | 1.79 (1.73–2.00) |
| Peak: job p99, ms | 5.8 (5.4–9.3) | 6.5 (5.8–9.2) |
| Peak: call p99, ms | 2.5 (2.2–3.6) | 2.9 (2.3–4.2) |
| Peak: cores of the shards | 7.5 (7.4–8.0) | 8.1 (7.8–8.8) |
| Peak: cores of the workers | 10.2 (10.1–10.9) | 10.9 (10.5–11.9) |

All ranges overlap, but every median of time is higher: the fixes probably cost about 7% of CPU time. No call or handoff failed.

One stampede of 0.3.0 missed both of its p99 limits, while the machine waited 11.5 s for its host's cores; in the other 15 runs that wait was
0.7 to 7.6 s. On a second machine, two of four stampedes of commit 723152a missed one. All six peak runs missed the limit of about 5.2 ms on a
job's p99, and one of each release that of 3.1 ms on a call's.
