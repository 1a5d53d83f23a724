# Where the time of the main job goes

**Conclusion.** At the brief's rates a fleet mostly waits: the median job takes 1.7 times two round trips, and the tail belongs to machines
whose cores the hypervisor withholds. In a stampede of downloads the shard's core is full, and a job waits for its turn.

## Questions

1. Which phase, and which resource, takes the time of the main job at full size? That needs 32 cores that run nothing else.
2. Which phases make the tail of `peak` on real round trips, and does the transfer scheduler's limit on concurrent transfers hold on
   machines? Earlier schedulers twice passed on emulated links and failed there. The brief's 6,430 nodes need 112 machines.

## Method

| Runs | Commit | Hardware |
|---|---|---|
| One machine | 6cf96651, before the changes to the transfer scheduler and to admission | A virtual machine with 32 AMD EPYC cores |
| Fleet | ff8022a8, after the first of both | 112 virtual machines with 296 cores, joined by tunnels that use those cores, with an MTU of 60,000. Their speeds differ by up to 2x. |

Each is **one run** with default settings, followed by the same schedule on plain sockets. The tables are those of `report.md`;
[docs/grid.md](../../docs/grid.md#where-the-time-goes) explains the phases and the limits.

## What they show

| Run | Tercet | Plain sockets | Limit | The machines were | So the next step is |
|---|---|---|---|---|---|
| `peak`, fleet: job p50; p99 | 8.7; 93 ms | 7.6; 67 ms | 5.0; 29 ms | Waiting: 70% idle. 92% of the jobs that a fence made slow had one shard machine, which lost 59% of its time to the hypervisor. | Nothing for the median. For the tail, less work on a starved host. |
| `stampede-download`, one machine: last transfer | 43 s | 15 s | 13 to 19 s | Busy: the shard's core is 99% used, over half of it in the kernel. | Fewer, larger writes; see the [transfer entries](../README.md#streams). |
| The same, fleet | 52 s; residents' p99 18 ms | 90% at 30 s, and one job failed; residents' p99 1,606 ms | 10 to 14 s | Busy: the shard computes for 77% of the time, and waits for its core, which the tunnel also uses, for 20%. | Less CPU time for a byte. The shard also grew by 394 MiB, against a limit of 96. |
| The same, fleet: first result p99 | 393 ms | 1,655 ms | 28 ms | Busy: 5,000 handshakes queue for that core. | A cheaper first contact. |
| `gigabytes`, one machine: artifact slowdown p50; p99 | 1.02; 16 | 0.92; 13 | 1; 5 allowed | Waiting for links. The hottest shard's core is also 90% used. | Short artifacts are 15 to 21 times their limit at p99, so they wait behind long ones. |

`peak` on one machine gave no usable table: the hypervisor withheld 34% of that machine, and the job p99 was 1.3 s on Tercet and 5.4 s on plain
sockets. The table did name the cause: 66 of the 67 slowest jobs used one shard, which waited for a core for half of the time.

Plain sockets lost no shard in either fleet run.

## `peak` on the fleet

40 s after a warmup of 15 s: 257,000 calls/s and 49,000 handoffs a minute. None of 8,518 jobs failed.

**Time and limit (ms)**

| subject | took | limit | ratio |
| --- | --: | --: | --: |
| job until ready, p50 | 8.7 | 4.99 | 1.74 |
| job until ready, p99 | 93.2 | 28.7 | 3.25 |

Limit of job until ready, p50: 4.99 ms for 2 round trips of 2.5 ms (unloaded p50).

Limit of job until ready, p99: 28.7 ms for 2 round trips of 14.3 ms (unloaded p99).

**Phases (ms)**

| subject | phase | p50 | p99 | mean | mean of slowest 1% |
| --- | --- | --: | --: | --: | --: |
| job | total | 8.7 | 93.2 | 15.2 | 124 |
| job | lateness | 0.142 | 1.3 | 0.198 | 0.18 |
| job | preparation | 0.08 | 0.404 | 0.0976 | 0.145 |
| job | delivery_and_reply | 2.78 | 20.5 | 3.84 | 17.9 |
| job | worker | 0.126 | 0.92 | 0.174 | 0.357 |
| job | handshake | 3.97 | 51.7 | 7.91 | 45 |
| job | fence | 0 | 42.5 | 1.93 | 39.9 |
| job | admission | 0 | 0.024 | 0.00226 | 0.0945 |
| job | network | 0 | 22 | 0.828 | 15.3 |
| job | host_queue | 0.046 | 0.784 | 0.145 | 4.97 |
| job | handler | 0.014 | 0.3 | 0.0439 | 0.036 |
| download | total | 4.42 | 406 | 28.6 | - |
| download | lateness | 0.092 | 6.98 | 0.47 | - |
| download | handshake | 0 | 0 | 0.00164 | - |
| download | admission | 0.031 | 19.7 | 2.74 | - |
| download | host_queue | 0.105 | 6.91 | 0.49 | - |
| download | source | 0 | 30.2 | 1.57 | - |
| download | reader | 0.146 | 24.3 | 1.39 | - |
| download | transfer | 3.68 | 291 | 21.9 | - |
| upload | total | 4.48 | 270 | 21.1 | - |
| upload | lateness | 0.091 | 6.72 | 0.422 | - |
| upload | handshake | 0 | 0 | 0.0211 | - |
| upload | fence | 0 | 0 | 0.00297 | - |
| upload | admission | 0 | 20.5 | 1.56 | - |
| upload | source | 0.017 | 37.9 | 1.43 | - |
| upload | reader | 0.11 | 17.9 | 1.07 | - |
| upload | transfer | 4.06 | 178 | 16.5 | - |

**Artifacts**

| size | count | p50 ms | p99 ms | limit p50 ms | slowdown p50 | slowdown p99 |
| --- | --: | --: | --: | --: | --: | --: |
| under 100 kB | 9456 | 3.33 | 58.4 | 4.61 | 0.68 | 11 |
| 100 kB to 1 MB | 1635 | 11.5 | 211 | 4.8 | 2.2 | 33 |
| 1 to 10 MB | 472 | 43 | 672 | 6.91 | 6.03 | 90.2 |
| 10 to 100 MB | 290 | 213 | 4981 | 20.5 | 9.96 | 159 |
| 100 MB and more | 5 | 2753 | 9044 | 135 | 11 | 39.8 |
| all | 11858 | 4.42 | 360 | 4.8 | 0.868 | 28.6 |

An artifact's limit is 2 round trips of at least 1 ms each, plus its bytes on the slower of its two links, or without a link on one core (plain TCP, GB/s: up to 2.93).

**Share of time, 0.0 to 40.0 s**

| group | cores used | computing | kernel | disk | waiting for a core | hypervisor | idle | busiest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| schedulers | 0.363 of 31 | 0.8% | 0.4% | - | 0.4% | 0.2% | 98.2% | scheduler-0, 95.7% idle |
| shards | 9.03 of 416 | 1.3% | 0.8% | - | 0.9% | 1.5% | 95.4% | shard-81, 42.0% idle |
| workers | 14 of 6001 | 0.2% | 0.1% | - | 0.2% | 0.1% | 99.5% | worker-1638, 65.5% idle |
| machines of schedulers | 1 of 8 | 4.3% | 8.2% | 0.0% | 5.8% | 2.3% | 85.2% | machine 3, 80.9% idle |
| machines of shards | 22.6 of 128 | 5.3% | 12.3% | 0.0% | 7.7% | 11.3% | 71.1% | machine 4, 19.5% idle |
| machines of workers | 33.5 of 152 | 7.4% | 14.6% | 0.0% | 11.5% | 8.4% | 69.6% | machine 104, 24.1% idle |

**Link use, 0.0 to 40.0 s**

| group | links | Mbit/s | sent, mean | sent, busiest | received, mean | received, busiest |
| --- | --: | --: | --: | --: | --: | --: |
| machines of schedulers | 4 | - | 2.1 Mbit/s | machine 3, 2.27 Mbit/s | 1.92 Mbit/s | machine 3, 2.09 Mbit/s |
| machines of shards | 32 | - | 109 Mbit/s | machine 4, 484 Mbit/s | 57.7 Mbit/s | machine 4, 125 Mbit/s |
| machines of workers | 76 | - | 24.2 Mbit/s | machine 46, 61.4 Mbit/s | 45.2 Mbit/s | machine 41, 326 Mbit/s |

**The slowest 1%, by the phase that most exceeded its median**

| subject | phase | count | its p50 ms | role | where | of these | of all | waiting for a core | hypervisor | idle |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| job | fence | 39 | 71.5 | shard | machine 4 | 92.3% | 9.3% | 34.1% | 58.7% | 19.5% |
|  |  |  |  | scheduler | machine 2 | 35.9% | 23.7% | 5.9% | 3.4% | 84.5% |
| job | handshake | 31 | 84.3 | shard | machine 4 | 35.5% | 9.3% | 34.1% | 58.7% | 19.5% |
|  |  |  |  | worker | machine 104 | 25.8% | 1.4% | 45.2% | 48.2% | 24.1% |
| job | delivery_and_reply | 8 | 83 | worker | machine 104 | 75.0% | 1.4% | 45.2% | 48.2% | 24.1% |
|  |  |  |  | scheduler | machine 1 | 37.5% | 24.0% | 3.2% | 0.0% | 92.2% |
| job | network | 6 | 66.8 | shard | machine 4 | 66.7% | 9.3% | 34.1% | 58.7% | 19.5% |
|  |  |  |  | worker | machine 109 | 33.3% | 1.4% | 38.1% | 49.8% | 24.4% |
| job | host_queue | 2 | 35.3 | shard | machine 4 | 100.0% | 9.3% | 34.1% | 58.7% | 19.5% |

## `peak` on the fleet, on plain sockets

**Time and limit (ms)**

| subject | took | limit | ratio |
| --- | --: | --: | --: |
| job until ready, p50 | 7.62 | 4.74 | 1.61 |
| job until ready, p99 | 66.6 | 22.5 | 2.95 |

Limit of job until ready, p50: 4.74 ms for 2 round trips of 2.37 ms (unloaded p50).

Limit of job until ready, p99: 22.5 ms for 2 round trips of 11.3 ms (unloaded p99).

**Phases (ms)**

| subject | phase | p50 | p99 | mean | mean of slowest 1% |
| --- | --- | --: | --: | --: | --: |
| job | total | 7.62 | 66.6 | 12.2 | 135 |
| job | lateness | 0.172 | 2.43 | 0.263 | 0.418 |
| job | preparation | 0.03 | 0.176 | 0.0381 | 0.0511 |
| job | delivery_and_reply | 2.5 | 23 | 3.81 | 41.1 |
| job | worker | 0.083 | 1.38 | 0.155 | 0.918 |
| job | handshake | 0 | 0 | 0.0371 | 0.49 |
| job | network | 3.97 | 52.2 | 7.88 | 92 |
| job | handler | 0.004 | 0.226 | 0.021 | 0.0182 |
| download | total | 4.67 | 369 | 24 | - |
| download | lateness | 0.091 | 7.74 | 0.529 | - |
| download | handshake | 0 | 19.2 | 1.45 | - |
| download | reader | 0.001 | 1.47 | 0.0626 | - |
| download | transfer | 3.55 | 369 | 22 | - |
| upload | total | 4.93 | 244 | 19.6 | - |
| upload | lateness | 0.09 | 6.27 | 0.423 | - |
| upload | handshake | 0 | 18.4 | 1.33 | - |
| upload | source | 0.003 | 3.52 | 0.142 | - |
| upload | transfer | 3.71 | 233 | 17.6 | - |

**Share of time, 0.0 to 40.0 s**

| group | cores used | computing | kernel | disk | waiting for a core | hypervisor | idle | busiest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| schedulers | 0.111 of 31 | 0.2% | 0.2% | - | 0.1% | 0.2% | 99.4% | scheduler-1, 97.9% idle |
| shards | 6.66 of 416 | 0.6% | 1.0% | - | 0.8% | 1.1% | 96.5% | shard-300, 67.7% idle |
| workers | 10.7 of 6001 | 0.1% | 0.1% | - | 0.2% | 0.1% | 99.5% | worker-2783, 62.5% idle |
| machines of schedulers | 0.48 of 8 | 1.4% | 4.6% | 0.0% | 2.6% | 3.2% | 90.8% | machine 1, 85.4% idle |
| machines of shards | 22.8 of 128 | 3.4% | 14.4% | 0.0% | 7.5% | 11.9% | 70.3% | machine 29, 41.5% idle |
| machines of workers | 32 of 152 | 5.5% | 15.6% | 0.0% | 11.2% | 7.7% | 71.2% | machine 109, 20.7% idle |

## `stampede-download` on the fleet

None of 5,000 jobs failed.

**Time and limit (ms)**

| subject | took | limit | ratio |
| --- | --: | --: | --: |
| job until ready, p50 | 209 | 4.54 | 46 |
| job until ready, p99 | 393 | 28.4 | 13.8 |
| whole stampede | 52429 | 13968 | 3.75 |

Limit of job until ready, p50: 4.54 ms for 2 round trips of 2.27 ms (unloaded p50).

Limit of job until ready, p99: 28.4 ms for 2 round trips of 14.2 ms (unloaded p99).

Limit of whole stampede: the greatest of 13968 ms for 20000 MB on the shard's cores (1), at plain TCP's 1.43 GB/s a core; 1007 ms for the last assignment at 1000 ms, then 3 round trips of 2.27 ms (unloaded p50).

**Finished, from the stampede's start (ms)**

| step | half | 90% | last |
| --- | --: | --: | --: |
| lateness | 504 | 901 | 1008 |
| preparation | 504 | 901 | 1008 |
| delivery_and_reply | 512 | 909 | 1008 |
| worker | 512 | 909 | 1008 |
| handshake | 721 | 1262 | 1376 |
| fence | 721 | 1262 | 1376 |
| admission | 721 | 1262 | 1376 |
| network | 721 | 1262 | 1393 |
| host_queue | 721 | 1262 | 1409 |
| handler | 721 | 1262 | 1409 |
| download | 29622 | 48234 | 52429 |
| whole job | 29622 | 48234 | 52429 |

**Phases (ms)**

| subject | phase | p50 | p99 | mean | mean of slowest 1% |
| --- | --- | --: | --: | --: | --: |
| job | total | 209 | 393 | 204 | 403 |
| job | lateness | 0.204 | 12.4 | 1.09 | 1.66 |
| job | preparation | 0.02 | 0.752 | 0.051 | 0.0714 |
| job | delivery_and_reply | 3.46 | 33.8 | 5.73 | 14.8 |
| job | worker | 0.15 | 0.976 | 0.212 | 0.383 |
| job | handshake | 201 | 381 | 196 | 383 |
| job | fence | 0 | 0 | 0.00116 | 0 |
| job | admission | 0 | 0 | 0.0511 | 0.268 |
| job | network | 0 | 4.29 | 0.145 | 1.76 |
| job | host_queue | 0.72 | 6.08 | 0.921 | 1.68 |
| job | handler | 0.004 | 4.06 | 0.119 | 0.125 |
| download | total | 28574 | 50856 | 28570 | 50856 |
| download | lateness | 0 | 0.002 | 0.000938 | 0.00166 |
| download | admission | 28574 | 50856 | 28509 | 50798 |
| download | host_queue | 6.85 | 14.2 | 6.66 | 6.51 |
| download | source | 25.1 | 45.6 | 26 | 20.1 |
| download | reader | 2.91 | 15.5 | 3.62 | 3.44 |
| download | transfer | 23.3 | 100 | 26.6 | 27.9 |

**Share of time, 2.0 to 50.2 s**

| group | cores used | computing | kernel | disk | waiting for a core | hypervisor | idle | busiest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| schedulers | 0.225 of 30 | 0.5% | 0.3% | - | 0.9% | 0.5% | 97.9% | machine 3, 96.4% idle |
| shards | 2.39 of 409 | 0.4% | 0.2% | - | 0.2% | 0.4% | 98.8% | machine 4, 83.6% idle |
| workers | 6.13 of 6000 | 0.1% | 0.0% | - | 0.1% | 0.0% | 99.7% | machine 104, 98.2% idle |
| stampeded shard-6430 | 0.765 of 1 | 33.9% | 42.6% | - | 19.7% | 3.4% | 0.5% | - |
| machines of schedulers | 0.724 of 8 | 2.6% | 6.5% | 0.0% | 6.0% | 5.5% | 85.5% | machine 3, 78.3% idle |
| machines of shards | 7.33 of 124 | 1.6% | 4.3% | 0.0% | 2.5% | 4.0% | 90.1% | machine 4, 73.6% idle |
| machines of workers | 19.7 of 152 | 3.5% | 9.5% | 0.0% | 6.4% | 4.4% | 82.6% | machine 109, 52.9% idle |
| machines of stampeded shard-6430 | 2.04 of 4 | 13.6% | 37.5% | 0.0% | 26.6% | 2.2% | 46.7% | - |

**Link use, 2.0 to 50.2 s**

| group | links | Mbit/s | sent, mean | sent, busiest | received, mean | received, busiest |
| --- | --: | --: | --: | --: | --: | --: |
| machines of schedulers | 4 | - | 0.878 Mbit/s | machine 3, 1.19 Mbit/s | 0.793 Mbit/s | machine 3, 1.1 Mbit/s |
| machines of shards | 31 | - | 36 Mbit/s | machine 10, 296 Mbit/s | 29 Mbit/s | machine 10, 348 Mbit/s |
| machines of stampeded shard-6430 | 1 | - | 3048 Mbit/s | - | 9.52 Mbit/s | - |
| machines of workers | 76 | - | 12.1 Mbit/s | machine 106, 357 Mbit/s | 54.6 Mbit/s | machine 78, 321 Mbit/s |

**The slowest 1%, by the phase that most exceeded its median**

| subject | phase | count | its p50 ms | role | where | of these | of all | waiting for a core | hypervisor | idle |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| job | handshake | 50 | 381 | worker | machine 104 | 18.0% | 1.3% | 21.2% | 24.0% | 56.5% |
|  |  |  |  | shard | machine 35 | 100.0% | 100.0% | 26.6% | 2.2% | 46.7% |
| download | admission | 50 | 50818 | worker | machine 92 | 8.0% | 1.4% | 3.8% | 0.3% | 89.8% |
|  |  |  |  | shard | machine 35 | 100.0% | 100.0% | 26.6% | 2.2% | 46.7% |

## `stampede-download` on one machine, before the scheduler's changes

None of 5,000 jobs failed. That build counted a writer's wait for the CPU as `source`, and reported one core too many.

**Time and limit (ms)**

| subject | took | limit | ratio |
| --- | --: | --: | --: |
| job until ready, p50 | 203 | 0.186 | 1090 |
| job until ready, p99 | 348 | 0.345 | 1009 |
| whole stampede | 42992 | 18794 | 2.29 |

Limit of job until ready, p50: 0.186 ms for 1.5 round trips of 0.124 ms (unloaded p50).

Limit of job until ready, p99: 0.345 ms for 1.5 round trips of 0.23 ms (unloaded p99).

Limit of whole stampede: the greatest of 18794 ms for 20000 MB on the shard's cores (1), at plain TCP's 1.06 GB/s a core; 1000 ms for the last assignment at 999 ms, then 2.5 round trips of 0.124 ms (unloaded p50).

**Finished, from the stampede's start (ms)**

| step | half | 90% | last |
| --- | --: | --: | --: |
| lateness | 500 | 893 | 1008 |
| preparation | 500 | 893 | 1008 |
| delivery | 500 | 901 | 1008 |
| worker | 500 | 901 | 1008 |
| handshake | 713 | 1212 | 1343 |
| network | 713 | 1212 | 1343 |
| host_queue | 713 | 1229 | 1343 |
| handler | 713 | 1229 | 1343 |
| download | 27787 | 39846 | 42992 |
| whole job | 27787 | 39846 | 42992 |

**Phases (ms)**

| subject | phase | p50 | p99 | mean | mean of slowest 1% |
| --- | --- | --: | --: | --: | --: |
| job | total | 203 | 348 | 198 | 350 |
| job | lateness | 0.115 | 1.31 | 0.207 | 0.175 |
| job | preparation | 0.02 | 0.083 | 0.0252 | 0.0244 |
| job | delivery | 0.284 | 1.28 | 0.365 | 0.381 |
| job | worker | 0.108 | 4.67 | 0.225 | 1.41 |
| job | handshake | 203 | 344 | 196 | 345 |
| job | network | 0 | 2.4 | 0.12 | 1.79 |
| job | host_queue | 0.496 | 1.86 | 0.547 | 0.725 |
| job | handler | 0.004 | 4.42 | 0.12 | 0.374 |
| job | reply | 0.166 | 1.42 | 0.262 | 0.198 |
| download | total | 27001 | 41943 | 26394 | 41739 |
| download | lateness | 0 | 0.001 | 0.000292 | 0.00004 |
| download | admission | 26739 | 41419 | 26099 | 41529 |
| download | host_queue | 1.5 | 8.96 | 2.06 | 3.25 |
| download | source | 166 | 524 | 178 | 138 |
| download | reader | 2.62 | 8.45 | 3 | 2.27 |
| download | transfer | 91.1 | 356 | 111 | 66.2 |

**Share of time, 2.0 to 41.8 s**

| group | cores used | computing | kernel | disk | waiting for a core | hypervisor | idle | busiest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| schedulers | 0.0879 of 6 | 0.7% | 0.8% | - | 0.1% | 0.2% | 98.2% | - |
| shards | 0.0528 of 8 | 0.4% | 0.2% | - | 0.0% | 0.1% | 99.2% | - |
| workers | 2.68 of 5100 | 0.0% | 0.0% | - | 0.0% | 0.0% | 99.9% | - |
| stampeded shard-5114 | 0.988 of 1 | 45.2% | 53.6% | - | 0.1% | 1.1% | 0.0% | - |
| machines | 4.8 of 33 | 6.3% | 8.5% | 0.1% | 1.3% | 1.6% | 83.6% | - |

**The slowest 1%, by the phase that most exceeded its median**

| subject | phase | count | its p50 ms | role | where | of these | of all | waiting for a core | hypervisor | idle |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| job | handshake | 50 | 347 | worker | worker-4940 | 2.0% | 0.0% | - | - | - |
|  |  |  |  | shard | shard-5114 | 100.0% | 100.0% | 0.1% | 1.1% | 0.0% |
| download | admission | 50 | 41543 | worker | worker-5082 | 2.0% | 0.0% | - | - | - |
|  |  |  |  | shard | shard-5114 | 100.0% | 100.0% | 0.1% | 1.1% | 0.0% |

## `gigabytes` on one machine, before the scheduler's changes

The whole 90 s, with every byte checked. None of 4,720 jobs and 12,561 artifacts failed. `source` has the same flaw.

**Time and limit (ms)**

| subject | took | limit | ratio |
| --- | --: | --: | --: |
| job until ready, p50 | 1.73 | 0.21 | 8.23 |
| job until ready, p99 | 11.4 | 0.378 | 30.1 |

Limit of job until ready, p50: 0.21 ms for 1.5 round trips of 0.14 ms (unloaded p50).

Limit of job until ready, p99: 0.378 ms for 1.5 round trips of 0.252 ms (unloaded p99).

**Phases (ms)**

| subject | phase | p50 | p99 | mean | mean of slowest 1% |
| --- | --- | --: | --: | --: | --: |
| job | total | 1.73 | 11.4 | 2.58 | 15.1 |
| job | lateness | 0.128 | 1.1 | 0.194 | 0.547 |
| job | preparation | 0.059 | 0.324 | 0.0754 | 0.0909 |
| job | delivery | 0.356 | 4.42 | 0.572 | 4.3 |
| job | worker | 0.076 | 0.356 | 0.0952 | 0.173 |
| job | handshake | 0 | 4.42 | 0.31 | 2.43 |
| job | fence | 0.158 | 3.33 | 0.43 | 1.46 |
| job | admission | 0.017 | 0.109 | 0.0176 | 0.0229 |
| job | network | 0.264 | 5.76 | 0.742 | 5.4 |
| job | host_queue | 0.05 | 0.832 | 0.098 | 0.614 |
| job | handler | 0.011 | 0.944 | 0.0403 | 0.041 |
| job | reply | 0.186 | 4.93 | 0.478 | 1.04 |
| download | total | 4.99 | 6029 | 225 | - |
| download | lateness | 0.106 | 1.17 | 0.172 | - |
| download | admission | 0.026 | 162 | 8.55 | - |
| download | host_queue | 0.138 | 2.98 | 0.321 | - |
| download | source | 0.012 | 1024 | 55 | - |
| download | reader | 0.172 | 137 | 5.2 | - |
| download | transfer | 3.74 | 4456 | 156 | - |
| upload | total | 7.17 | 6750 | 307 | - |
| upload | lateness | 0.105 | 1.12 | 0.172 | - |
| upload | handshake | 0 | 0 | 0.000698 | - |
| upload | admission | 0 | 3146 | 131 | - |
| upload | source | 0.014 | 141 | 6.48 | - |
| upload | reader | 0.312 | 244 | 11.1 | - |
| upload | transfer | 4.35 | 3572 | 159 | - |

**Artifacts**

| size | count | p50 ms | p99 ms | limit p50 ms | slowdown p50 | slowdown p99 |
| --- | --: | --: | --: | --: | --: | --: |
| under 100 kB | 6316 | 1.26 | 35.8 | 2.11 | 0.532 | 14.9 |
| 100 kB to 1 MB | 2860 | 9.86 | 211 | 7.23 | 0.926 | 21.5 |
| 1 to 10 MB | 1898 | 62.5 | 688 | 37.9 | 1.08 | 13.8 |
| 10 to 100 MB | 1190 | 573 | 4719 | 430 | 1.11 | 9.18 |
| 100 MB and more | 297 | 5374 | 34079 | 3736 | 1.2 | 6.42 |
| all | 12561 | 6.08 | 6554 | 3.58 | 1.02 | 16.3 |

An artifact's limit is 2 round trips of at least 1 ms each, plus its bytes on the slower of its two links, or without a link on one core (plain TCP, GB/s: up to 2.15).

**Share of time, 0.0 to 90.0 s**

| group | cores used | computing | kernel | disk | waiting for a core | hypervisor | idle | busiest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| schedulers | 0.0466 of 4 | 0.6% | 0.5% | - | 0.1% | 0.2% | 98.5% | scheduler-0, 98.0% idle |
| shards | 3.8 of 12 | 16.7% | 15.0% | - | 2.6% | 6.2% | 59.6% | shard-12, 10.3% idle |
| workers | 4.53 of 200 | 1.4% | 0.9% | - | 0.2% | 0.4% | 97.1% | worker-172, 87.4% idle |
| machines | 8.84 of 32 | 14.0% | 13.4% | 0.0% | 3.5% | 5.3% | 67.2% | - |

**Link use, 0.0 to 90.0 s**

| group | links | Mbit/s | sent, mean | sent, busiest | received, mean | received, busiest |
| --- | --: | --: | --: | --: | --: | --: |
| shards | 12 | 2500 | 16.5% | shard-12, 35.5% | 24.5% | shard-12, 51.6% |
| workers | 200 | 500 | 7.3% | worker-193, 49.6% | 4.8% | worker-95, 33.9% |

**The slowest 1%, by the phase that most exceeded its median**

| subject | phase | count | its p50 ms | role | where | of these | of all | waiting for a core | hypervisor | idle |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| job | network | 24 | 6.87 | shard | shard-12 | 41.7% | 16.4% | 2.8% | 14.1% | 10.3% |
|  |  |  |  | worker | worker-16 | 16.7% | 0.8% | 0.8% | 1.5% | 90.0% |
| job | delivery | 12 | 5.91 | scheduler | scheduler-0 | 66.7% | 35.4% | 0.1% | 0.3% | 98.0% |
|  |  |  |  | worker | worker-20 | 8.3% | 0.3% | 0.5% | 0.8% | 94.3% |
| job | handshake | 6 | 6.7 | worker | worker-184 | 33.3% | 0.7% | 0.2% | 0.5% | 96.8% |
|  |  |  |  | shard | shard-13 | 33.3% | 3.7% | 1.6% | 2.5% | 82.8% |
| job | fence | 3 | 5 | shard | shard-12 | 66.7% | 16.4% | 2.8% | 14.1% | 10.3% |
|  |  |  |  | scheduler | scheduler-3 | 66.7% | 17.8% | 0.1% | 0.2% | 98.9% |
| job | host_queue | 2 | 10 | shard | shard-12 | 100.0% | 16.4% | 2.8% | 14.1% | 10.3% |
| job | lateness | 1 | 9.2 | scheduler | scheduler-0 | 100.0% | 35.4% | 0.1% | 0.3% | 98.0% |
