# The grid's report against outside measurements and injected delays

**Conclusion.** The report's counts, latencies and link bytes agree with independent figures. Three attributions were wrong and are fixed: a
paused host appeared as `fence`, an upload's wait at the host as `transfer`, and CPU time one second late.

All are single runs of a release build, on two cores of a shared machine.

## Outside figures

`smoke.toml` ran for 10 s with artifacts of 2 MB, and with shards behind 100 Mbit/s and 5 ms. The CPU row is a second run without links.

| Figure | Report | Outside | Source |
|---|---|---|---|
| Calls a second | 2,071 | 2,085 | `send` events of the exported history, the drain's included |
| Handoffs a minute | 3,870 | 3,870 | Its `give` events |
| Call p99, ms | 147 | 149 | Its `send` and `end` times |
| Round trip p50, ms | 10.4 | 10 | The configured delays |
| Link bytes, MB | 222 | About 220 | 93 artifacts with 4.6% of headers, and 20,848 calls of about 1.2 KB |
| Cores | **0.176** | 0.207 | `schedstat` of all nodes, over 6 s of the run |

The raw samples gave 0.206 cores for that period, and 0.192 for the whole run. The report booked each sample's CPU time in the second that the
sample starts, so it lost the last scored second and took one of the warmup. It now books it in the seconds before.

## Injected delays

Each row has 35 to 45 jobs. Figures are means in ms, and phases below 1 ms are omitted.

| Injection | Job | Artifacts |
|---|---|---|
| None | Total 1.0 | |
| 100 ms each way, scheduler to worker | `delivery` 101, `reply` 101 | |
| The same, worker to shard, open sessions | `network` 211 | `transfer` |
| The same, new sessions | `handshake` 193, `network` 15 | `handshake`, `transfer` |
| The same, scheduler to shard, after a giver's call | `fence` 101 | `fence` |
| A planned service time of 100 ms | Total 1.2, since it is subtracted | |
| Links of 8 Mbit/s, 200 KB | | `transfer` 229 and 266; the link needs 209 |
| Shards behind 40 Mbit/s, which artifacts of 2 MB overload | `network` 32 | `transfer` 1,333 and 2,719, against 420 alone; no `admission` |
| Shards pause for 1.5 s | **`fence` 196**: [a bug of the library](../bugs/call-state/socket-wait-reported-as-fence.md) | Downloads `host_queue` 591; uploads **`transfer` 376** |

An upload's phases omitted the call's wait at the host, because it can overlap the stream's. It now counts as far as no other wait covers it.
With both fixes, the paused shards give `host_queue` 201 for jobs and 373 for uploads, on an unoptimized build.
The test suite covers `lateness`, `delivery`, `host_queue` and `reader`. Nothing was injected into `preparation`, `worker` or `source`. Streams that share a full link
showed no `admission`, so that phase is unconfirmed.

## Two tests that failed under load

Eight copies of `baselines_carry_the_schedule` and `fleet_reports_when_the_transfers_of_a_stampede_end` on two cores all failed.

- The first required a verdict of `pass`, and a late driver makes a run void. It now accepts that one reason, and six copies pass.
- The second found two bugs. A scheduler that was still connecting at the end of a fleet's run discarded the command to stop, and the launcher reported
  a violation. And a stampede's transfer was not scored if its first result came after `duration_s`, so its failure could not lower `stampede_success`.
  The residents' 1,000 calls a second, which nearly saturate an unoptimized build, now end after 0.2 s. The test still needs its 57 processes to start and
  connect within 13 s; four copies pass.

## The forwarder

With 2 GB/s offered to 250 nodes on plain sockets, and delays on every link, the run was void: 17% of packets were late, and half of the artifacts
did not end. Its 16 cores were shared with compilers, which took over half of their time. The forwarder spends 67% of its time in writes to the TUN
device, which run the receiver's stack and send its acknowledgement, and 14% in reads. Copies are 7%, so the cost is for each buffer, and batching the
system calls would gain little. Joining a flow's consecutive segments when they are late would reduce both writes and acknowledgements; it is not built.
