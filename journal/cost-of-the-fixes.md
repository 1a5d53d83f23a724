# What the fixes of 0.3.0 cost

`stampede.toml`, unchanged, and `peak.toml` with 10 s of warm-up and 30 s of load, on one idle machine of 32 cores. Three alternating
runs each of release 0.2.0 and of commit 96286d5; the cells are medians and ranges.

| | 0.2.0 | 96286d5 |
|---|---|---|
| Stampede: first result p99, ms | 7.7 (4.6–15.0) | 4.0 (3.8–8.1) |
| Stampede: shard's memory, MiB | 15.6 (15.5–15.7) | 15.4 (15.4–15.5) |
| Peak: job p50, ms | 2.11 (1.86–2.56) | 1.87 (1.86–2.00) |
| Peak: job p99, ms | 9.7 (5.3–12.9) | 5.3 (5.2–6.8) |
| Peak: call p99, ms | 3.3 (2.4–6.2) | 2.3 (2.3–2.7) |
| Peak: cores of the shards | 8.0 (7.5–8.4) | 7.6 (7.5–7.9) |
| Peak: cores of the workers | 11.2 (10.3–11.5) | 10.2 (10.1–10.8) |

The ranges overlap, so neither a cost nor a gain is shown. The machine's host was busier during the slower runs of both. No call or
handoff failed. All six stampedes passed. All six peak runs missed the limit of about 5.1 ms on a job's p99, and were too short to measure
`scheduler_volume_extra_bytes`.
