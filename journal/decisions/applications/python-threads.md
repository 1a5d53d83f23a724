# The Python package's runtime has one thread

**Conclusion.** The package's runtime has one thread.

A lone call from Python takes about 500 µs on this virtual machine, many times a Rust call, and crosses several threads. With two
worker threads, a listening node would also get two partitions. Medians of three alternating runs of `benchmarks/compare.py`:

| asyncio | Two threads | One thread (kept) |
|---|---|---|
| 64 B calls a second, 1 in flight | 2,066 | 2,349 |
| 64 B calls a second, 64 in flight | 72,008 (58,775 to 74,475) | 60,324 (58,821 to 77,378) |
| 1 MiB calls a second | 460 | 554 |
| File upload, MB/s | 1,836 | 2,477 |

The price is that all transfers of a process share one core for encryption. Several at once were not measured.
