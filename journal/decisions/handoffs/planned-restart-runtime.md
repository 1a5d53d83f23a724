# Passing a node to its successor

**Conclusion.** Sockets and record pass in one message after the stop, and no write to the disk is in the pause. What remains is work
for each holder: with 1,000 of them, 67 to 86 ms on one thread and 26 ms on four, against an aim of 20 ms.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| When do the sockets pass? | With the record | With the first message. That would keep the port open across a crash of the predecessor, but a paused successor would hold the port against every later start. |
| Another number of threads | The successor closes or adds UDP sockets, and attaches a new filter | Keeping the predecessor's number, which only a crash could then change |
| A start costs two `fsync` calls | Each start reserves the next generation, so a successor writes after it serves | Writing first |
| A successor fails | It checks what it can before it asks, and answers a probe before and after the suspension | One probe before the suspension, which left a window of up to 1 s |
| Order of sockets in systemd's store | Their inodes, beside the record | A name for each, which needs a message for each and is not atomic |
| A lookup reaches the successor before `publish` | The record lists the names, and lookups wait for up to 2 s | Reading no packet until the names are published, which delays every restoration |

## The pause

`deploy.toml` with one shard, 1,100 workers and five takeovers, on 16 cores of a shared virtual machine. Times are in ms.

| Shard | Suspension | Stop | Start | Their sum, median (worst) | Slowest call |
|---|---|---|---|---|---|
| 1 thread, 1,001 holders, 50 of them busy | 47 | 31 | 8 | 86 (92) | 105 |
| 4 threads, the same | 14 | 10 | 1.5 | 26 (35) | 37 |
| 7 threads, the same, with 9 cores left for the holders | 17 | 12 | 1.8 | 32 (35) | 39 |
| 1 thread, 1,030 holders, 10,000 calls/s; all holders return at once | 40 to 48 | 33 to 44 | 1 to 2 | 75 to 94 (103) | 291, 188, 201 |
| The same; idle holders return within 1 s | 35 to 43 | 31 to 40 | 1 to 2 | 67 to 85 (94) | 87, 91, 124 |

The last two rows alternated, on three seeds. Both hosts are busy throughout. In a profile, 36% of the predecessor's samples and 28% of the
successor's are at the end of the kernel's wake-up of a receiving process, which only loopback makes the sender pay. The rest is
spread thinly. Each holder costs a `Restarting`, its answer and a `Close`, so the next step would be to skip the suspension for idle
holders, which needs a promise from them to ask before they transmit.

Releasing the lock before the `Close` packets leave was not built: the holder that is told last would gain only a few milliseconds.

## Full size

`deploy.toml` on an idle machine of 32 cores, before idle holders were delayed. No call had an unknown outcome. Times are in ms.

| Mode | Passes | Affected job p99 | Affected call p99 | Pause over 400 shards |
|---|---|---|---|---|
| `take_over` | 3 of 3 | 8.8, 7.4, 7.2 | 3.3, 2.9, 2.9 | p50 6.5, p90 10, p99 22 to 32, maximum 49 to 81 |
| `restart` | 2 of 2 | 1,008, 1,024 | 1,024, 1,024 | One stop took 372 and one 611; the cause was not examined |

The busiest shards had 570 to 633 holders, and took 20 to 28 ms to suspend, 24 to 27 to stop and 2 to start: about 85 µs for each holder.

## With a second of downtime

`deploy.toml` at half size with `mode = "restart"` failed no call from the first run, but missed its limit of 1,100 ms.

| Change | Job p99 | Call p99 | Cores of schedulers |
|---|---|---|---|
| None | 1,933 | 1,180 | 0.31 |
| Schedulers give references that are `Restoring`; a new handshake after 1/32 of the outage, in place of 0.5 s | 1,024 | 1,008 | 0.98 |
| One handshake repeats its datagram at that pace, and dials twice a second (another seed) | 1,008 | 983 | 0.49 |

Schedulers had waited until all shards of a job were healthy at once, which chained their outages. Each new handshake had cost a key
pair and a TCP dial, 42 in the first second.
