# A real build on the grid

**Conclusion.** Bazel drives the main job, as a check on generated load.

All load so far was generated from our own assumptions. `tercet-build` lets Bazel 7.7 drive the main job. Unless a
figure says otherwise, it is from one run of 3 shards, 4 workers and 2 schedulers on seven cores, shared with Bazel.

## Decisions

**Where a blob lives.** Placing a blob by its hash needs no search, but an output's digest is unknown when the job is
assigned, so a job would need a writable reference to every shard, and no shard could drain. A blob can therefore be on
any shard: a job has one output reference, and a search asks every shard. That is 12 of the 19 shard calls of an action
with 3 shards, and would not do for 400.

**What cancels a job.** The end of the scheduler's call cannot, since a job should outlive its scheduler. The revocation
of the output reference does, and it reaches a resumed worker through the shard.

**The history.** The first application passed a call ID to every method. An interceptor and call metadata now do that,
so the interfaces have no trace of it except the `Gift` wrapper.

## The real build beside the workloads

| | `peak.toml` | Lua, 34 actions | Generated, 10,003 actions |
|---|---|---|---|
| Input files a job | | 29; 36 for the link | Up to 3; 10,001 for the last but one |
| References a job | 1 to 32, mean about 4 | 5: each shard, the output and the giver | 2 to 5 |
| Fresh objects | 30% of references | One a job | One a job |
| Shard calls a job, the gateway's included | About 1,500 | 43 | 19 |
| Blobs under 13 kB; under 190 kB | 50%; 90% | 83%; 99.6% | 99.99%; over 99.99% |
| Blob p50, p99, largest | 13 kB, about 27 MB, 3 GB | 1.6 kB, 56 kB, 293 kB | 147 B, 4.8 kB, 2 GiB |

The workloads have one stream for 500 calls. In these builds every call of a worker but its commit has a stream, and
most streams are tiny: Bazel stores about seven blobs an action, mostly directory listings. With 400 shards, a Lua job's
29 inputs would be about 28 references, at the top of the assumed range. Both projects are small, so they say nothing
about the share of large artifacts.

## The bottleneck

| 3,003 actions | Wall, s | Shards, CPU s | Workers | Gateway | Bazel |
|---|---|---|---|---|---|
| First version | 40 | 53 | 30 | 15 | 89 |
| The same on tmpfs | 30 | 35 | 16 | 16 | 87 |
| On disk, small blobs cached in the gateway | 26 | 32 | 21 | 9 | 70 |

The last row also has the rewritten protocol core, and Bazel's column shows a quieter machine, so the cache's own gain
is not isolated. The file system is a third to a half of the time of shards and workers. In a profile of the shards on
tmpfs, 39% of the samples were in the kernel's context switch and wake-up paths, and no function of the library had 1%.
The library's part in that was `ByteStream::from_file`, which went to the blocking pool twice for a 100-byte file: for
the data and for the end. It now reads cached data without blocking. I did not measure that change by itself.

Listing only empty directories in a job took the schedulers from 6,800 bytes an action (3,003 actions) to 5,800 (10,003).

## Faults

With a kill or restart each second, the outputs were equal to a local build's: 1,537 actions through 18 restarts in 20 s,
and 10,037 actions with the 2 GiB output through 62 restarts in 323 s (94 s without faults; both on a busy machine).

Most of that difference is drains. One takes 0.3 s, but after one worker had been killed, every drain ran into the 10 s
timeout. A draining host compares the certificates that a giver has issued with those redeemed, over the whole session,
so one lost certificate makes it wait for the expiry of the newest. I guessed that revoking the lost gifts would end the
wait. It does not. This is open: a shorter wait would fail valid lazy gifts.

A restarted node once found its port taken, because port 0 yields an ephemeral port that any connection can take
meanwhile. A node's first port now comes from below that range.
