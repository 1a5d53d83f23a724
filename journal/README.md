# Journal

Figures are those of an entry's time; [docs/performance.md](../docs/performance.md) has the current ones, and
[docs/known-issues.md](../docs/known-issues.md) the open bugs. `scripts/index-journal.py` generates this page.

| Directory | An entry has | It starts with |
|---|---|---|
| [`decisions/AREA/`](#decisions) | A problem, every option that was tried with its numbers, and the choice | A title, and a paragraph `**Conclusion.** ...` |
| [`measurements/`](#measurements) | A run, its hardware, and where its time went | The same |
| [`bugs/AREA/`](#bugs) | A symptom, its cause, the fix and the test | A title that states the symptom |

The third bug in one mechanism needs a decision entry before another fix.

## Decisions

### applications

| Entry | Conclusion |
|---|---|
| [api-size](decisions/applications/api-size.md) | The API layer lost 370 lines of forwarding. The crates that could replace more of it lose features. |
| [blob-bindings](decisions/applications/blob-bindings.md) | Both only convert options and errors for `tercet-blob`. Python reports progress by iteration instead of a callback, and the command reuses `--output` and `--timeout` instead of adding options for blobs. Measurements. |
| [blob-placement](decisions/applications/blob-placement.md) | Blobs are placed by digest, and clients index those that are elsewhere. |
| [build-blobs-and-takeovers](decisions/applications/build-blobs-and-takeovers.md) | With `tercet-blob`, the shards send 1.2 copies of a 500 MB input to 50 workers, where they sent one for each of 150 jobs. A build with a shared input takes about half the time, and a third of the workers' CPU. The features add about 1,070 lines, and replace few. |
| [message-streams](decisions/applications/message-streams.md) | Messages are frames on a byte stream. They move about 1.3 times as fast as in tonic, and 1.7 times without field names. |
| [payload-codec](decisions/applications/payload-codec.md) | `rmp-serde` changed some values, so the codec is our own. |
| [payload-encoding](decisions/applications/payload-encoding.md) | References and streams are indexes into tables beside the payload. |
| [python-bindings](decisions/applications/python-bindings.md) | A call takes its position when it is made, so it is no coroutine. |
| [python-start-check](decisions/applications/python-start-check.md) | A Python call is checked when it gets its thread or event loop, and holds its queue until then. blocked event loop it started late, and a later `def` method could overtake it (`[3, 5, 4]` in the test). It now holds the queue until its check, as a Rust handler does until its first poll (`DynamicObject::DEFERS_START`). That at first cost a round trip between threads and an iteration of the event loop for each call. Refusing without holding the queue was rejected: later calls would already have started behind one whose caller may have detached it. |
| [python-thread-shares](decisions/applications/python-thread-shares.md) | Each active traffic class has a share of the threads, by weight and rounded up, and exceeds it only while no other class waits below its own. Virtual time only orders the classes that are below their shares, which divides a pool of a few threads. Each class has its own queue of callers, so an admission skips only callers that have a thread. |
| [python-threads](decisions/applications/python-threads.md) | The package's runtime has one thread. |
| [real-build](decisions/applications/real-build.md) | Bazel drives the main job, as a check on generated load. |
| [shard-connections](decisions/applications/shard-connections.md) | Closing a shard's unused connections cuts the CPU time of 400 idle shards from 5.3 to 1.5 cores. A write between two shards without a session then pays for a handshake. A slow run of uploads did not recur. |
| [shard-map-proofs](decisions/applications/shard-map-proofs.md) | A removed shard that is silent counts like any other silent shard, and only `tercet-build abandon` gives up its files. One predicate decides every lookup, fence and repair. One counter, the epoch, withdraws each earlier proof that a shard's files have second copies. |
| [shard-replicas](decisions/applications/shard-replicas.md) | The shard that takes a write copies it to a second of the key's three candidates, and two candidates that have caught up decide a miss. A mergeable, numbered map on the shards replaces each process's list, with its leases and inventories. |
| [slow-peers](decisions/applications/slow-peers.md) | Sessions keep moving averages, and a fleet view takes the median of the observers. |
| [timings](decisions/applications/timings.md) | Each node always divides its operations into phases that add up to their total, from its own clock and the durations that its peer reports. That costs a lone call 1.3% of its instructions, and a pipelined one 4.4%. |

### blobs

| Entry | Conclusion |
|---|---|
| [link-of-a-group](decisions/blobs/link-of-a-group.md) | Transfers between groups have their own windows, four gateways announce their imports to one another, and other members leave the host alone. A machine's link then carries 1.08 copies instead of 1.79, and the median falls from 2.05 to 1.17 times one copy's time. |
| [mesh](decisions/blobs/mesh.md) | A random mesh in which each source offers about eight transfers at a time gives 32 to 48 recipients a median of 1.15 to 1.2 times one copy's time, where the headers alone cost 1.07. With 192 recipients on one machine the CPU is the limit, and a third of it goes to the transfer scheduler's small grants. |
| [one-recipient](decisions/blobs/one-recipient.md) | A resumed fetch verifies its partial file instead of trusting a record of it, and a source verifies every range that it sends. One recipient gets 10 to 13 Gbit/s, more than a stream, but half of the aim, because a session has one connection. |
| [timeouts-and-restarts](decisions/blobs/timeouts-and-restarts.md) | A handler can report progress, which restarts its call's timeout at both ends, and a fetch does so by itself. A persistent blob is an ordinary persistent object; its fetch opens it again, and a tree file spares the loader the hashing. |
| [trees-against-mesh](decisions/blobs/trees-against-mesh.md) | The mesh stays. On healthy workers its median is 1.23 to 1.25 times one copy's time, and that of the trees 1.44 to 1.49 even with their repair switched off. With slow, dying, paused or lying workers the mesh stays at 1.25 to 1.34, and the trees' repair collapsed. |

### handoffs

| Entry | Conclusion |
|---|---|
| [call-heuristics](decisions/handoffs/call-heuristics.md) | Three of thirteen heuristics of calls and gifts earned nothing. |
| [call-options](decisions/handoffs/call-options.md) | A call is queued before its options are set, which the protocol must tolerate. |
| [call-terms](decisions/handoffs/call-terms.md) | `CallTerms` holds the state of a call at both ends, and one test enumerates its 189 states. It removes seven booleans and every use of the flags outside the frame, but the source has grown by 218 lines. |
| [calls-of-an-ended-caller](decisions/handoffs/calls-of-an-ended-caller.md) | A callee stops the first reference's queue while detached pipelined calls move to a third node, and truncates it if the caller ends first. A detached call passes an expired one only by its caller's decision, which is now sent in advance. |
| [certificate-groups](decisions/handoffs/certificate-groups.md) | A message's certificates for one host share their common fields and one `Redeem` frame, but each keeps its own MAC. With the other changes below, a job with ten references on each of 400 shards takes a fifth less time. Jobs with one reference on each shard gain nothing, and every target is missed. |
| [closed-ports](decisions/handoffs/closed-ports.md) | A closed port makes a peer suspect and ends waiting calls, but no confirmed reference. |
| [cores-of-a-giver](decisions/handoffs/cores-of-a-giver.md) | Passing the partition's lock on between two datagrams, and dialling from all partitions, let four cores send 2 to 2.5 times the assignments of one. With 32 gifts in each, four cores were slower than one until idle references published their fences. They now make 1.7 times the handoffs of one; the target is 3. |
| [definite-handoffs](decisions/handoffs/definite-handoffs.md) | A start window makes a handoff's error definite without a round trip. |
| [deposit-free-certificates](decisions/handoffs/deposit-free-certificates.md) | A gift is a MAC under the giver's session key, and costs the host nothing until it is redeemed. |
| [drain](decisions/handoffs/drain.md) | Givers report checkpoints of count and expiry, so a drain waits only for valid certificates. |
| [dropped-calls](decisions/handoffs/dropped-calls.md) | Expired calls are dropped, and a gift behind a drop that its giver did not know of fails. |
| [end-of-an-instance](decisions/handoffs/end-of-an-instance.md) | Only the return of a handler or a loader ends its work. The node never drops the future of a load or of a persistent handler. If a runtime does, the key and the state directory stay claimed until the process exits. A shutdown aborts the other handlers after 0.5 s, so that their objects are dropped. |
| [inherent-limits](decisions/handoffs/inherent-limits.md) | Snapshots, a suspect caller's results, leaked URIs and idle holders have limits that no fix removes. |
| [late-timeouts](decisions/handoffs/late-timeouts.md) | A timeout that the program sets is a fixed deadline. A starved driver bounds its reads by time, and waits for one slow pass. |
| [lying-givers](decisions/handoffs/lying-givers.md) | Only a callee's proof lets a recipient send a call again. |
| [ordering](decisions/handoffs/ordering.md) | A fence in the certificate and a queue for each gift replace embargoes. |
| [overloaded-giver](decisions/handoffs/overloaded-giver.md) | A driver empties its socket before it starts further exchanges, answers before it asks, and runs the timers of silence on the arrival time of what it has read. 50,000 assignments in a second then take 3.2 datagrams each instead of 21, and none is dropped. |
| [overloaded-host](decisions/handoffs/overloaded-host.md) | A busy host lists the peers that its queue has no room for, and invites the next one whenever a handshake starts. Reserved times were tried first, and failed whenever the host was slower during the stampede than afterwards. |
| [persistence](decisions/handoffs/persistence.md) | The holder keeps a sealed token, and the host stores only revocations and evictions. A reference stays confirmed while it is restored, and one handshake for each host restores all that a partition holds. Log entries and tokens are ordered by counters, not by time. A persistent handoff takes 3.4% more instructions than another, and writes nothing. |
| [planned-restart-runtime](decisions/handoffs/planned-restart-runtime.md) | Sockets and record pass in one message after the stop, and no write to the disk is in the pause. What remains is work for each holder: with 1,000 of them, 67 to 86 ms on one thread and 26 ms on four, against an aim of 20 ms. |
| [planned-restarts](decisions/handoffs/planned-restarts.md) | Holders withhold their calls, the host stops all partitions in one step, and its successor inherits the certificate keys, tickets and clock. A holder with a call waits for no timer and does no public-key work. The simulator found no wrong answer, but five ways to fail a gift without a fault. |
| [replayed-first-messages](decisions/handoffs/replayed-first-messages.md) | A session replaces another, or a ticket, only once its initiator has answered. |
| [restoration-order](decisions/handoffs/restoration-order.md) | A holder keeps at most 256 idle tokens unanswered, and presents those with a waiting call or gift first. The host keeps a request as an entry of `LoadQueue`, and has a task only for each running load. `Expedite` moves a key to the front of its holder's turn. The same cases now take 165 MiB after 144, and the slowest gift's first call takes 0.1 s. |
| [silent-giver-rule](decisions/handoffs/silent-giver-rule.md) | While a gift waits for a handler of a silent giver, every wait for that giver's session ends. That closes K13, and replaces the tracking of callbacks. |
| [skip-decisions](decisions/handoffs/skip-decisions.md) | A refusal stops its queue until the holder decides. This replaced the hold and the provisional mark. |
| [state-directory](decisions/handoffs/state-directory.md) | One file, the marker, records how far the log has come: in its name, and in its content together with its own identity. No way to restore files sets all three back. The marker is durable before each confirmation, and every access goes through the open directory. A rollback of the whole disk cannot be detected by any design that keeps the other promises. |
| [waivers](decisions/handoffs/waivers.md) | The holder tells the host which calls later gifts do not require, so a fence is a position and one bit. |
| [wormhole](decisions/handoffs/wormhole.md) | A certificate carries up to 1,024 bytes of the giver's earlier calls. |

### scheduling

| Entry | Conclusion |
|---|---|
| [admission-and-idle-sessions](decisions/scheduling/admission-and-idle-sessions.md) | Established peers are served before a stampede's handshakes. |
| [blocked-handlers](decisions/scheduling/blocked-handlers.md) | A watchdog replaces a driver that user code blocks. |
| [cache-misses-of-a-wide-job](decisions/scheduling/cache-misses-of-a-wide-job.md) | Prefetching a session's records, and writing calls while the program still makes them, take 3 to 9% from jobs with 400 and 4,000 references, and nothing from one with 32. Every target for wide jobs, returning peers and a giver's cores is still missed. No stage has a quarter of a job, and all run on cold caches. |
| [call-cost](decisions/scheduling/call-cost.md) | The profile of a small call is flat, so gains come from many small changes. |
| [cold-wake-ups](decisions/scheduling/cold-wake-ups.md) | At peak, a wake-up less and denser code each save 2%; fewer locks and clock readings save nothing. |
| [detached-overload](decisions/scheduling/detached-overload.md) | An overloaded host reports the wait of detached calls, and their caller keeps only 400 ms of work under way. After 15 s at three times its capacity, a host recovers in 1.5 s instead of 30 s. |
| [driver-heuristics](decisions/scheduling/driver-heuristics.md) | Prefetching earned 2% and is gone; polling, extra reads and timer rearming earn their place. |
| [handler-scheduling](decisions/scheduling/handler-scheduling.md) | Handlers on the driver's task. Replaced by blocked-handlers and service-order. |
| [lone-caller](decisions/scheduling/lone-caller.md) | A slice that has run 16 calls of one caller and of no other ends after 125 µs instead of 500. Two nodes on one core each then make twice as many calls a second with 256 in flight, at no more CPU time for a call. |
| [multi-core-host](decisions/scheduling/multi-core-host.md) | One endpoint for all cores. Replaced by the partitions of session-ownership. |
| [offload](decisions/scheduling/offload.md) | Bursts of handshakes run on other threads. |
| [overload](decisions/scheduling/overload.md) | A call is refused when it would start, and only heavy callers have a queue. They then refuse their own excess. A host with a lagging socket discards old first messages. |
| [path-of-a-packet](decisions/scheduling/path-of-a-packet.md) | A lone call went from 62,900 to 55,100 instructions, and a handoff from 179,500 to 159,400. The targets of 23,000 and 70,000 are missed. Polling idle mechanisms was about an eighth of a call, not most of it, so no pending-work bits were built. No remaining function of the library has over 3.5%. |
| [service-order](decisions/scheduling/service-order.md) | One fixed order of work replaces the driver's time slices and weights. |
| [session-heuristics](decisions/scheduling/session-heuristics.md) | Three heuristics were removed, eight got a test, and three are undecided. |
| [slowest-jobs](decisions/scheduling/slowest-jobs.md) | A wide job is bound by its worker's main thread. No arrangement of threads gains a tenth more. |
| [spinning](decisions/scheduling/spinning.md) | The driver polls only between close packets. |
| [teardown](decisions/scheduling/teardown.md) | Timers and releases run in steps of 64, and the driver reads its socket after each. |
| [traffic-classes](decisions/scheduling/traffic-classes.md) | A giver names a gift's class in the top 16 bits of its certificate's reference number, so a selection costs no message and no host state. The host shares its threads and its link among classes by start-time fair queueing. One interactive caller keeps 94% of its rate beside 40 batch workers and 90% beside 400, where it had 3%. |
| [wide-jobs](decisions/scheduling/wide-jobs.md) | The grid split wide jobs itself. Removed in grid-without-polling, because that is the library's job. |
| [wide-messages](decisions/scheduling/wide-messages.md) | Offload threads never take the partition's lock, and a wide message leaves in one flight. The worker's CPU is the rest. |

### streams

| Entry | Conclusion |
|---|---|
| [admitted-transfers](decisions/streams/admitted-transfers.md) | Bulk data without a free slot continues in datagrams. |
| [chunk-cost](decisions/streams/chunk-cost.md) | A node whose CPU limits its transfers moves series of streams over 32 KiB to connections, which saves a third for uploads of 100 KB and at most a tenth for downloads. Long grants with fewer acknowledgements gained nothing in a stampede of full size, and were removed. That stampede still misses its target of 1.5 times plain TCP. |
| [connection-slots](decisions/streams/connection-slots.md) | The responder grants connections explicitly, so a peer can tell a queue from a dead host. Its queues are replaced by admitted-transfers. |
| [cpu-limit](decisions/streams/cpu-limit.md) | While its threads are over 90% busy, a node runs fewer transfers at once, down to eight, and it finishes a chunk before another source produces one. For 5,000 downloads of 4 MB from one core, that cut the memory from 715 to 74 MiB and the residents' p99 from 3.7 s to 7 ms. |
| [datagram-batches](decisions/streams/datagram-batches.md) | Deciding once for a run of datagrams, at both ends, saves 16% of a shard's CPU time for downloads of 100 KB and 8% for uploads. For 16 KB, the gain is within the noise. The targets of 32 and 54 µs are missed. |
| [declared-files](decisions/streams/declared-files.md) | `with_length` and `FileOptions` replace what the library inferred from a file's age. A declared length is enforced at both ends, and travels in a frame of its own just before the message. |
| [disk-and-descriptors](decisions/streams/disk-and-descriptors.md) | One `fdatasync` at a time runs beside the writes, with a window that follows the disk's measured rate. One semaphore type, of which a peer gets at most twice the free permits, shares both the descriptors and the blocking threads. |
| [few-transfers](decisions/streams/few-transfers.md) | A node schedules even one transfer for a minute, once its calls to other peers have waited behind unscheduled ones. In `gigabytes.toml` that halves the slowdown's p99, from 18 to 8.5, and brings the calls' p99 within its limit, for a quarter more CPU time. The slowdown still misses its limit of 5 (K125). Scheduling all transfers gains no more, and costs a lone stream a fifth. |
| [foreign-delay](decisions/streams/foreign-delay.md) | A drain measures the delay that others cause, and transfers keep their own queue above it. |
| [kernel-pacing](decisions/streams/kernel-pacing.md) | On a full link, a long stream gets grants of up to 256 KiB, and `SO_MAX_PACING_RATE` spreads each over up to 8 ms. A shard with four threads at 1 Gbit/s then takes 2.4 to 3.7 CPU s/GB instead of 5.8 to 6.3; the target is 2.2. The rate controller is the same, and small grants remain for everything else, so the scheduler has grown again. |
| [link-rate](decisions/streams/link-rate.md) | Distant sessions take their distance from a nearby peer for a queue. A node with `link_mbit_per_s` corrects that guess, which lets `workloads/distant.toml` pass; without the setting the correction made other stampedes worse, so the defect remains there (K62). |
| [memory-pools](decisions/streams/memory-pools.md) | Outgoing bytes, arguments and results have pools with a minimum and one queue each, and a receiver can discard a partial payload and request it again. That closes K8, K9, K10, K19 and K20 between nodes of this release, at no cost to a small call. It replaces the special cases, but the code is about 450 lines longer. |
| [next-scheduler](decisions/streams/next-scheduler.md) | The known causes were fixed inside the existing scheduler, which therefore grew. Longer grants and a replacement of the fallback regime (steps 2 and 3) were then tried, and lost. |
| [one-file-module](decisions/streams/one-file-module.md) | `tercet/src/disk/` has the one implementation of an open directory, a file that keeps its first error, an atomic replacement and a file's identity. A blob of any size is saved through it, under one lock. A small blob's save takes about 1.5 times as long; the other differences are within the noise. |
| [payload-priority](decisions/streams/payload-priority.md) | A payload precedes streams in the scheduler and on its connection. |
| [pool-fairness](decisions/streams/pool-fairness.md) | Waiting in the kernel's accept queue. Replaced by connection-slots. |
| [reply-memory](decisions/streams/reply-memory.md) | A handler is not polled while its session's replies exceed their limit. |
| [slower-links](decisions/streams/slower-links.md) | While transfers use connections, a node measures its link by pinging sessions that wait for a grant, and 30 workers with 1 Gbit/s then use 89 to 94% of a shard's 25 Gbit/s instead of 31 to 86%. Refunding the whole unused part of a grant raises transfers of 16 KB from 9,700 to 62,000 a second. |
| [stampede-transfers](decisions/streams/stampede-transfers.md) | On a fast link, a short transfer costs its datagrams. It assumes the size of other links, and skips slow start. |
| [stream-credit](decisions/streams/stream-credit.md) | Real bytes are charged, not reservations. |
| [streamed-byte](decisions/streams/streamed-byte.md) | The floor of a byte is one cipher pass and one copy through the kernel. |
| [transfer-rounds](decisions/streams/transfer-rounds.md) | Both lost, and the paced scheduler stays. A window of bytes in flight cannot fill a link in both directions. A rate that is decided every 8 ms, with grants of 1 ms, halves the CPU time of a full 1 Gbit/s link, but yields to foreign queues and drops more behind short ones. Its long grants do not work under the existing controller. |
| [transfer-scheduler](decisions/streams/transfer-scheduler.md) | A node paces its own link, and finishes the shortest transfer first. |
| [write-through](decisions/streams/write-through.md) | A stream's task encrypts and writes its chunks itself, neither end wakes its driver for a record, and a receiver sleeps until a whole packet has arrived. One stream between idle threads moves 92% of its control instead of 65%, and four streams match theirs. |

### testing

| Entry | Conclusion |
|---|---|
| [benchmark-of-the-targets](decisions/testing/benchmark-of-the-targets.md) | They use the benchmark's hosts, generators and metrics, with kernel links, instead of two programs of their own. That took about 1,000 lines instead of 2,700, and the controls match those of the programs. |
| [bottleneck-links](decisions/testing/bottleneck-links.md) | The grid, the simulator and the benchmark emulate a tail-drop queue, which loopback lacks. |
| [ci-phases](decisions/testing/ci-phases.md) | CI builds everything first, beside the deterministic checks, and runs the tests that have real-time limits afterwards. Tests that depended on timing were changed or removed, and nothing is retried. The tests of planned restarts still need their holders to answer within the product's 1 s, which took up to 196 ms beside other load, and failed only at load averages above 200. |
| [cluster-simulation](decisions/testing/cluster-simulation.md) | Whole nodes run on one runtime with paused time. |
| [fault-check](decisions/testing/fault-check.md) | At `5fc6d769`, 22 runs with 1,478,096 calls and 1,147 faults had no duplicate, wrong order, wrong object, false outcome, revived right or corrupt byte. Five of them failed one rule, with 127 timeouts while their processes had no CPU time; with CPU time, the same seeds passed. Four lesser defects are now K390 to K393. |
| [fault-workloads](decisions/testing/fault-workloads.md) | Open-loop load follows from the seed, and continues while nodes die. |
| [fleet-queue](decisions/testing/fleet-queue.md) | Each machine derives fixed time slots from one list of runs, so nothing must reach it between runs. `toolchain` cannot run at its full size on 2 cores for 66 recipients, so the list has one variant with its bytes and one with its recipients. |
| [grid-launcher](decisions/testing/grid-launcher.md) | One plan, and no coordinator. |
| [grid-scoring](decisions/testing/grid-scoring.md) | Start and end records in a mapped log are scored after the run. |
| [grid-without-polling](decisions/testing/grid-without-polling.md) | The grid uses default settings and the library's failure detection. |
| [grpc-baseline](decisions/testing/grpc-baseline.md) | All systems run under one harness. |
| [history-checking](decisions/testing/history-checking.md) | Every call is checked, from summaries of logs that survive a kill. |
| [independent-check](decisions/testing/independent-check.md) | A second program and checker test the promises without their authors' assumptions. |
| [kernel-links](decisions/testing/kernel-links.md) | The kernel queues the grid's links, with one `tbf` on an `ifb` device for each direction, and a forwarder only adds delays. `gigabytes` then takes 2.3 cores on plain sockets; with delays, only one of six runs kept up with 2.4 GB/s, on shared cores. |
| [layers-of-rpc](decisions/testing/layers-of-rpc.md) | `impl Tables` is in one file instead of 12, and the import cycle of 77 files has become four cycles of 2 to 5 files, each a type and its own submodules. That costs 23 files and 2% more lines. Traces and instruction counts are unchanged. |
| [persistent-workloads](decisions/testing/persistent-workloads.md) | A shard appends execution counts and upload offsets to a mapped log, and a resumable artifact is compared byte for byte with its generated content. `crash.toml` passes at a fifth of its size. Off loopback, the kernel's limit on ICMP errors made six times as many calls end unknown, until holders began to withhold calls from a silent host. |
| [replicas-in-the-grid](decisions/testing/replicas-in-the-grid.md) | The seed chooses every host, so the grid has no use for a `ReplicaSet`. |
| [restart-independent-test](decisions/testing/restart-independent-test.md) | No case gave a wrong answer or revived a right. Three failed a gift or delayed a restart, and are fixed. K237 remains, and the two long stops of the full-size run were not reproduced. |
| [restart-models](decisions/testing/restart-models.md) | Six small models replace one large one. They show that a revocation log must not be purged, and an eviction must not be cut off, by the wall clock: tokens need a sequence number of the log. |
| [restart-simulation](decisions/testing/restart-simulation.md) | Restarts are simulated with whole nodes, and judged by the history checker. The simulator found four defects, none in order or outcomes. Reading the code and directed cases on real processes found four more, among them the two ways to revive a revoked gift. |
| [simulation](decisions/testing/simulation.md) | The simulator drives the production state machine, with real cryptography. |
| [where-the-time-goes](decisions/testing/where-the-time-goes.md) | A worker returns the phases of a job's slowest first call in its reply, so the scheduler's machine holds the whole job and no clocks are compared. At 6,430 processes the recording is lost in the noise of a shared machine, and it adds 30 to 70 KB to a machine's summary. |

### transport

| Entry | Conclusion |
|---|---|
| [cost-of-a-byte](decisions/transport/cost-of-a-byte.md) | With four streams, a received byte costs 1.3 to 1.45 times the control's CPU time instead of 1.6. A sent one gained at most 5%, and costs 1.1 to 1.3 times as much. A single stream beside idle threads is unchanged, at 76% of the control's rate: the rest is tokio waking those threads, and bypassing the driver did not remove that. |
| [datagrams-of-a-session](decisions/transport/datagrams-of-a-session.md) | Each datagram costs a wake-up, so a session's life needs few of them. |
| [deferred-acks](decisions/transport/deferred-acks.md) | A sparse call takes two datagrams. |
| [feature-negotiation](decisions/transport/feature-negotiation.md) | The protocol stays 5, and each addition has a bit that only senders consult. It adds 8 bytes to each handshake message. |
| [first-contact-under-loss](decisions/transport/first-contact-under-loss.md) | A new session must recover from loss as fast as an established one. |
| [first-contact](decisions/transport/first-contact.md) | Deferring the ephemeral agreement gained less than 2x and was removed; the steps that lose nothing gained at most 6%. |
| [handshake-batches](decisions/transport/handshake-batches.md) | On virtual machines X25519 is a seventh of a first contact, so batches of 32 gain more than cheaper cryptography. |
| [link-heuristics](decisions/transport/link-heuristics.md) | Of 33 mechanisms of the link that were switched off, three earned nothing and are removed. |
| [nat-mappings](decisions/transport/nat-mappings.md) | A recipient reaches a host behind NAT with a new session through the mapping of an existing one. |
| [one-reference](decisions/transport/one-reference.md) | A reference is one record with its calls and import; queued releases had nearly doubled the memory of hosted objects. |
| [one-session](decisions/transport/one-session.md) | A session is one value with its link and one timer; fewer look-ups simplify it, but save no time. |
| [partition-recovery](decisions/transport/partition-recovery.md) | Slow recovery came from `Reconnecting`, which now starts no handshake beside one that is unanswered. |
| [repair-order](decisions/transport/repair-order.md) | A repair precedes new bytes. |
| [review-of-the-introduced-handshake](decisions/transport/review-of-the-introduced-handshake.md) | A model's review: the construction holds, but its time bounds, documented losses and tests need corrections. |
| [secondary-connections](decisions/transport/secondary-connections.md) | A session opens up to one connection for each worker thread, and each stream uses one of them at a time. Four streams between two four-core nodes move 88% of what AES-GCM on four TCP connections does on a quiet machine and 60 to 70% on a busy one, instead of 38%. |
| [secrets](decisions/transport/secrets.md) | Secrets come from no generator in the process. |
| [session-cost](decisions/transport/session-cost.md) | Tickets spare a returning peer the public-key work. |
| [session-ownership](decisions/transport/session-ownership.md) | Each session owns its tables, so that limits and threads can follow peers. |
| [silence](decisions/transport/silence.md) | A silent session probes over TCP from a budget that both ends' sizes limit, and moves only if TCP alone answers. |
| [size-of-sessions](decisions/transport/size-of-sessions.md) | Moving rarely used fields returned exports and sessions to their allocation classes; a link stays 16 bytes above its own. |
| [smaller-link](decisions/transport/smaller-link.md) | A session owns its handshake, and an idle link takes 640 bytes; spare keys earn their place. |
| [sockets-and-names](decisions/transport/sockets-and-names.md) | A dynamic platform trait has no measurable cost. |
| [stampede-collapse](decisions/transport/stampede-collapse.md) | A fallback to TCP overloads a busy host; certificates carry its expected delay. |
| [tcp-or-datagrams](decisions/transport/tcp-or-datagrams.md) | Datagrams with TCP beat TCP alone by 3x to 24x in the tail under loss. |
| [transport-and-handshake](decisions/transport/transport-and-handshake.md) | A session owns no socket, and its first message carries calls. |
| [wake-ups](decisions/transport/wake-ups.md) | Prompt acknowledgements. Replaced by deferred-acks. |

## Measurements

| Entry | Conclusion |
|---|---|
| [baseline](measurements/baseline.md) | Figures of earlier versions on one machine. |
| [blob-cases](measurements/blob-cases.md) | Late recipients, two blobs at once and killed schedulers cost nothing, and a restart of the host only delays the fetches. `toolchain.toml` meets its limits with up to 96 recipients on 16 cores, and misses them with 192. A worker's CPU time follows its wake-ups, not its bytes, and links of 25 Mbit/s stay a third idle. |
| [blob-interfaces](measurements/blob-interfaces.md) | A blob costs about what a stream does through each interface, and saves 1 GB in about half the time. The worst gap was the command's 15 ms wait for a delayed acknowledgement at its exit, which is gone; the next is the copy in Python's `read_all`. |
| [check-of-the-report](measurements/check-of-the-report.md) | The report's counts, latencies and link bytes agree with independent figures. Three attributions were wrong and are fixed: a paused host appeared as `fence`, an upload's wait at the host as `transfer`, and CPU time one second late. |
| [cost-of-a-stampede](measurements/cost-of-a-stampede.md) | A stampede of 4 MB downloads takes 1.7 times the CPU time of plain TCP, and 1.2 times is the floor with the cipher and the handshakes. Whole chunks on a busy node gained nothing, and four transfers at once instead of eight cost 100 KB downloads a tenth, so both are removed. Downloads of 16 KB stay at 2.0 to 2.1 times their control, because four in ten need a second send. |
| [cost-of-the-fixes](measurements/cost-of-the-fixes.md) | On one machine, release 0.3.0 takes about 7% more CPU time than 0.2.0, within the noise of single runs. |
| [cost-of-the-new-core](measurements/cost-of-the-new-core.md) | Figures of earlier versions on one machine. |
| [cost-of-version-4](measurements/cost-of-version-4.md) | On one machine, the job p99 fell by 17% at peak and 43% for wide jobs. |
| [figures-of-version-2](measurements/figures-of-version-2.md) | Figures of earlier versions on one machine. |
| [files](measurements/files.md) | Early writeback hides the final `fsync`, and an immutable file saves the second read, so both cases now approach the rate of a stream from memory to memory. That rate was 57 to 89% of plain AES-GCM on TCP. In the last series a save reached 1.4x the control in the median, and an immutable file 79%; earlier series were worse. |
| [fleet-of-version-3](measurements/fleet-of-version-3.md) | A fleet shows extra round trips and full links, which loopback hides. |
| [fleet-of-version-4](measurements/fleet-of-version-4.md) | A fleet shows extra round trips and full links, which loopback hides. |
| [fleet-with-bytes](measurements/fleet-with-bytes.md) | With real bytes, a job's p99 is a fifth of gRPC's and 1.4 times that of plain sockets. References survive the full `crash.toml`. A blob reaches 5,000 workers in 2.1 times one copy's time, over links that carry 1.1 copies; their machines' cores are the limit. Both stampedes of transfers miss their limits. |
| [fleet-with-deployments](measurements/fleet-with-deployments.md) | `deploy.toml` passes in both modes. A stampede of downloads still takes 347 MiB, and `gigabytes.toml` misses its limits, on a fleet whose hottest shard machine lacked CPU time. |
| [fleet](measurements/fleet.md) | A fleet shows extra round trips and full links, which loopback hides. |
| [fresh-clone](measurements/fresh-clone.md) | The README's two commands, the tutorial and every installation work. Two documented commands failed, and are corrected. |
| [gigabytes-tail](measurements/gigabytes-tail.md) | Up to four transfers are left to TCP, and they overflow the links' queues, which drop about 3% of all packets. Pacing even a single transfer cuts the slowdown's p99 to a half or less, but still misses the limits and costs 40 to 90% more CPU time. Only `link_mbit_per_s` turns that on (K125). |
| [independent-tests-of-0-4](measurements/independent-tests-of-0-4.md) | Three models that read the code behind single promises found 29 further bugs of 0.4.0 within 45 minutes. A recorded load of 5.2 million calls found none that was new and traced. New testers of the fixes then found bugs in every area, so each fix needs one. |
| [job-roofline](measurements/job-roofline.md) | A job needs one and a half round trips and four wake-ups. |
| [known-causes](measurements/known-causes.md) | Stampedes no longer starve calls or drop a giver's replies, but a byte and a short stream still cost 2.3 to 2.6 times what they do on plain TCP, and a paced link now costs more CPU time and handoff latency than in 0.3.0. |
| [outages-with-persistence](measurements/outages-with-persistence.md) | On 500 machines, with persistent objects and a blob, no guarantee was violated in 62 million calls and 267,000 gifts. Three limits were missed, probably because each fault came 1.8 s before its declared time. |
| [pools-groups-and-connections](measurements/pools-groups-and-connections.md) | Four streams of one session reach 89% of AES-GCM on TCP, from 23%. A giver with 32 gifts a job doubles its rate on four cores, and a job with 4,000 references takes a quarter less. A stampede of downloads, a paced link, one stream and short downloads are unchanged. |
| [proof-of-version-0-4](measurements/proof-of-version-0-4.md) | At 5fc6d769, 3 of 1,000,000 protocol seeds fail, and their traces show no wrong answer: each check is stricter than the guarantees (K372). All 276 checks of the mutation script detect their mutation. Thirteen fuzz targets found nothing in ten minutes each. Earlier seeds found two defects that stay open, K370 and K371. After 5fc6d769, `tercet-proto` did not change up to this entry, and `tercet-sim` gained one cluster test. |
| [quic-peers](measurements/quic-peers.md) | quinn 0.11 and s2n-quic-dc 0.91 run all six call and transfer scenarios of `tercet-bench`. In first runs on a shared machine, Tercet was cheaper than both in `fan_in`, level with s2n-quic-dc in `bulk`, and behind it in polling latency and behind both in `pipelined`, where they do no dispatch. |
| [regression-cases](measurements/regression-cases.md) | On the final code, 5fc6d769, all 209 cases held, two of them only after a failure of the harness, and so did `known/standing-queue`, whose fix was removed afterwards (K296). One case of the build cluster had to be adapted to its two copies. `known/stalled-gifts` (K23) still fails at times: in three of eight further runs, beside two of eight of 0.3.0. |
| [release-0-2](measurements/release-0-2.md) | The manual's figures until 0.4.0. On a fleet at peak, a job took 9.6 ms at the median, against 22 on gRPC and 8.1 on plain sockets. |
| [release-0-4](measurements/release-0-4.md) | On a fleet, a job's p99 is level with that of plain sockets and a third of gRPC's, at peak and with real bytes. Long transfers and stampedes are slower than on plain sockets, and on one machine `peak` is 5 to 13% worse than with 0.3.0. Most targets for CPU time are missed. |
| [shared-cores](measurements/shared-cores.md) | A call costs several times more when thousands of processes share the cores. |
| [tenfold](measurements/tenfold.md) | All 64,301 processes start, and no base job fails at 500,000 calls/s, a fifth of the workload's rate. The stampede of 50,000 fails: after two fixes 83.5% succeed, and the rest probably wait in the network's queue to the host. |
| [time-of-a-wide-job](measurements/time-of-a-wide-job.md) | With open sessions, the giver and then the recipient's one thread work in series, and the recipient has four fifths of the time. It almost never waits for a host. Without sessions, X25519 has 56% of the recipient's time. |
| [time-of-the-main-job](measurements/time-of-the-main-job.md) | At the brief's rates a fleet mostly waits: the median job takes 1.7 times two round trips, and the tail belongs to machines whose cores the hypervisor withholds. In a stampede of downloads the shard's core is full, and a job waits for its turn. |
| [write-through-and-pacing](measurements/write-through-and-pacing.md) | A full link of 1 Gbit/s takes 3.0 CPU seconds a gigabyte instead of 7.8, and one stream reaches 81% of its control instead of 63%. A stampede of downloads, short streams and the tail of `gigabytes.toml` still miss their targets. |

## Bugs

### blobs

| Entry | Symptom |
|---|---|
| [concurrent-expiry-searches](bugs/blobs/concurrent-expiry-searches.md) | Concurrent small saves into one directory took 12 times the CPU time |
| [delaying-gateways](bugs/blobs/delaying-gateways.md) | A healthy recipient almost stopped beside an idle host |
| [destructor-under-lock](bugs/blobs/destructor-under-lock.md) | An application's `Storage` could be dropped under the uploader's lock |
| [directed-cases-of-python-and-the-command](bugs/blobs/directed-cases-of-python-and-the-command.md) | Directed cases of blobs in Python and the command |
| [false-announcements](bugs/blobs/false-announcements.md) | One peer's false announcements stop the fetches of its neighbors |
| [first-review](bugs/blobs/first-review.md) | A save committed another fetch's file, and a hash gave access to an interrupted upload |
| [foreign-partial-directory](bugs/blobs/foreign-partial-directory.md) | After `chown -R`, every fetch into a directory failed |
| [forked-save](bugs/blobs/forked-save.md) | A forked child inherited the permits and locks of blob saves |
| [linked-partial-file](bugs/blobs/linked-partial-file.md) | A later `save` truncated a confirmed file through a second link |
| [lost-write-error](bugs/blobs/lost-write-error.md) | A blob's `save` returned `Ok` for a corrupt file after one failed write |
| [permits-of-dead-hosts](bugs/blobs/permits-of-dead-hosts.md) | Saves whose hosts were down blocked every other save |
| [queued-fetch](bugs/blobs/queued-fetch.md) | A fetch that waited for its host's admission timed out, or failed at a short restart |
| [queued-upload-at-shutdown](bugs/blobs/queued-upload-at-shutdown.md) | A shutdown failed the small uploads whose saves were queued |
| [removed-directory](bugs/blobs/removed-directory.md) | A `save` into a removed directory never ended |
| [resumed-save-after-takeover](bugs/blobs/resumed-save-after-takeover.md) | A paused save reports a missing file after its lock was broken |
| [revoked-holder](bugs/blobs/revoked-holder.md) | A revoked holder read a blob from its peers for 30 s |
| [shutdown-during-fetch](bugs/blobs/shutdown-during-fetch.md) | A shutdown ended a blob's upload at once, and a silent peer delayed one |
| [small-blob-path](bugs/blobs/small-blob-path.md) | An old upload overwrote a confirmed small blob |
| [stale-tree](bugs/blobs/stale-tree.md) | A stored hash tree survived a write through `mmap` |
| [stalled-input](bugs/blobs/stalled-input.md) | A job was never assigned again if its worker's disk stalled during a large input |
| [tree-after-chgrp](bugs/blobs/tree-after-chgrp.md) | After `chgrp`, the host of a large persistent blob did not start |
| [unreadable-partial-file](bugs/blobs/unreadable-partial-file.md) | After one failed write, every later `save` to that path failed |

### call-state

| Entry | Symptom |
|---|---|
| [abandoned-promise](bugs/call-state/abandoned-promise.md) | The pipelined result of an abandoned call was `Failed` |
| [broken-publication](bugs/call-state/broken-publication.md) | A dropped local call ended a publication |
| [calls-before-break](bugs/call-state/calls-before-break.md) | A break discarded the calls and gifts before it |
| [cancel-after-wait](bugs/call-state/cancel-after-wait.md) | Cancelling a Python call after its wait left it detached |
| [cancel-of-parked-upload](bugs/call-state/cancel-of-parked-upload.md) | Cancelling an upload had no effect once its abandoned wait had timed out |
| [cancel-of-refused-call](bugs/call-state/cancel-of-refused-call.md) | `cancel()` ignored a call that its own node had refused |
| [cancellation-after-break](bugs/call-state/cancellation-after-break.md) | Handlers were never cancelled, and a call outlasted its broken reference |
| [cancellation-in-first-poll](bugs/call-state/cancellation-in-first-poll.md) | A handler saw no cancellation before its first `await` |
| [cancelled-call-skipped](bugs/call-state/cancelled-call-skipped.md) | A call that `asyncio.wait_for` had abandoned was skipped in silence |
| [detached-behind-expired-call](bugs/call-state/detached-behind-expired-call.md) | A killed caller's detached call never ran behind an awaited call that had expired |
| [detached-calls-at-shutdown](bugs/call-state/detached-calls-at-shutdown.md) | A shutdown discarded detached calls, and reported clean |
| [detached-first-message](bugs/call-state/detached-first-message.md) | A call that was detached just after it was sent broke its reference after a short pause |
| [dropped-nested-call](bugs/call-state/dropped-nested-call.md) | Later calls do not depend on a dropped, pipelined call of `with_context` |
| [fence-reported-as-admission](bugs/call-state/fence-reported-as-admission.md) | A large call's wait for a fence was reported as admission |
| [gift-of-cancelled-pipeline](bugs/call-state/gift-of-cancelled-pipeline.md) | The recipient of a pipelined gift got `Ok` from the incomplete object of a cancelled handler |
| [held-nested-call](bugs/call-state/held-nested-call.md) | A nested call that was held but not polled missed its cancellation |
| [interrupt-skips-call](bugs/call-state/interrupt-skips-call.md) | Ctrl-C on a Python host skipped a detached call |
| [late-refusal-of-dynamic-object](bugs/call-state/late-refusal-of-dynamic-object.md) | Calls and gifts ran without a call that was refused late |
| [nested-stream-hang](bugs/call-state/nested-stream-hang.md) | A nested call's result stream ignored the handler's cancellation |
| [onward-gift-behind-unopened-credit](bugs/call-state/onward-gift-behind-unopened-credit.md) | An onward gift timed out behind 33 KB of calls, without a fault |
| [pipeline-in-one-task](bugs/call-state/pipeline-in-one-task.md) | `commit` overtook the pipelined writes that its task had just detached |
| [pipeline-of-ended-session](bugs/call-state/pipeline-of-ended-session.md) | A host discards the detached pipelined calls of an ended session |
| [pipeline-to-third-node](bugs/call-state/pipeline-to-third-node.md) | `commit` ran without the detached writes that were pipelined to a third node |
| [pipeline-with-context](bugs/call-state/pipeline-with-context.md) | Pipelining under `with_context` always failed |
| [pipelined-retry](bugs/call-state/pipelined-retry.md) | `ReplicaSet::call` repeated calls that had run |
| [prerequisite-of-gift](bugs/call-state/prerequisite-of-gift.md) | A handler's gift worked although its dropped pipelined call was not executed |
| [prerequisites-at-old-host](bugs/call-state/prerequisites-at-old-host.md) | A host of 0.3.0 ran calls behind a refused nested call |
| [publication-beside-refusal](bugs/call-state/publication-beside-refusal.md) | A lookup overtook the calls before its publication |
| [shed-detached-call](bugs/call-state/shed-detached-call.md) | A starved host refused a call that had been detached |
| [socket-wait-reported-as-fence](bugs/call-state/socket-wait-reported-as-fence.md) | A first call's wait in the host's socket was reported as the fence |

### certificates-drain

| Entry | Symptom |
|---|---|
| [certificate-of-cut-giver](bugs/certificates-drain/certificate-of-cut-giver.md) | A certificate from a partition ended with its giver's restart |
| [drain-giver-idle](bugs/certificates-drain/drain-giver-idle.md) | A drain ended while a certificate was live |
| [evicted-certificate](bugs/certificates-drain/evicted-certificate.md) | A certificate survived the eviction of its giver |
| [evicted-during-handshake](bugs/certificates-drain/evicted-during-handshake.md) | A banned and evicted peer kept a session |
| [expired-gift-starts](bugs/certificates-drain/expired-gift-starts.md) | Calls started after their gift's lifetime |
| [expired-sibling](bugs/certificates-drain/expired-sibling.md) | An expired certificate failed newer ones behind an introduction filter |
| [gift-after-paused-handshake](bugs/certificates-drain/gift-after-paused-handshake.md) | A gift ended early if its giver had read its host's clock late |
| [gift-to-itself](bugs/certificates-drain/gift-to-itself.md) | An admitted worker was refused when it passed its gift to its own object |
| [handoff-after-shutdown](bugs/certificates-drain/handoff-after-shutdown.md) | A handoff and a local call outlived their node |
| [interrupted-handler-at-exit](bugs/certificates-drain/interrupted-handler-at-exit.md) | One interrupted handler loses its object's buffered writes |
| [late-lifetime](bugs/certificates-drain/late-lifetime.md) | A gift outlived its grant while it waited at its giver |
| [objects-at-shutdown](bugs/certificates-drain/objects-at-shutdown.md) | `shutdown` returned before the objects were dropped |
| [promise-behind-filter](bugs/certificates-drain/promise-behind-filter.md) | The gift of a pipelined reference failed at the callee's peer filter |
| [promise-gift-after-shutdown](bugs/certificates-drain/promise-gift-after-shutdown.md) | The gift of a resolved promise failed after its giver's clean shutdown |
| [promise-gift-without-linger](bugs/certificates-drain/promise-gift-without-linger.md) | The gift of a promise failed if its giver closed an idle session at once |
| [returned-class](bugs/certificates-drain/returned-class.md) | A caller of the class `default` got another's class |
| [revoked-certificate](bugs/certificates-drain/revoked-certificate.md) | A drain waited for a revoked certificate |
| [shutdown-paused-caller](bugs/certificates-drain/shutdown-paused-caller.md) | A drain and a shutdown discarded replies, and reported clean |
| [stale-time-of-a-signer](bugs/certificates-drain/stale-time-of-a-signer.md) | A shared gift outlived its grant by a pause of its sender |
| [state-file-overwritten](bugs/certificates-drain/state-file-overwritten.md) | A backup that is copied over `state` revives revoked gifts |
| [stopped-clock](bugs/certificates-drain/stopped-clock.md) | A call started after `Failed` if the host's clock had stopped |
| [wormhole-before-later-call](bugs/certificates-drain/wormhole-before-later-call.md) | Later calls and other frames removed a gift's wormhole |
| [wormhole-in-result](bugs/certificates-drain/wormhole-in-result.md) | A wormhole lacked the giver's earlier calls |

### checker-and-tests

| Entry | Symptom |
|---|---|
| [check-cut-log](bugs/checker-and-tests/check-cut-log.md) | A cut log gave thousands of violations |
| [check-four-verdicts](bugs/checker-and-tests/check-four-verdicts.md) | `tercet-check` passed three wrong histories, and failed a right one |
| [check-lost-refusal](bugs/checker-and-tests/check-lost-refusal.md) | A lost refusal was reported as a violation of order |
| [check-lost-revocation](bugs/checker-and-tests/check-lost-revocation.md) | A lost `revoke` was reported as `DropWhileHeld` |
| [check-merge-gift-delay](bugs/checker-and-tests/check-merge-gift-delay.md) | `merge` passed bounds that it had not checked |
| [check-stalled-gift](bugs/checker-and-tests/check-stalled-gift.md) | The checker passed a gift that was stalled for a minute |
| [flaky-application-tests](bugs/checker-and-tests/flaky-application-tests.md) | Tests of the applications failed at random |
| [grid-crash-in-drain](bugs/checker-and-tests/grid-crash-in-drain.md) | The grid passed a run in which a shard crashed during its drain |
| [old-compact-bound](bugs/checker-and-tests/old-compact-bound.md) | `merge` ignored a time bound for compact files of earlier releases |
| [plain-sockets-lose-jobs](bugs/checker-and-tests/plain-sockets-lose-jobs.md) | Plain sockets lose 4% of jobs on a few shards beside large artifacts |
| [refused-replay-in-simulator](bugs/checker-and-tests/refused-replay-in-simulator.md) | The simulator took the refusal of a replayed call for its outcome |
| [review-of-changed-tests](bugs/checker-and-tests/review-of-changed-tests.md) | Review of the tests that were changed to remove flakiness |
| [slow-fork-test](bugs/checker-and-tests/slow-fork-test.md) | A test of forked Python children timed out on an overloaded machine |
| [stall-bound-and-memory-waits](bugs/checker-and-tests/stall-bound-and-memory-waits.md) | The simulator's bound on a stalled call ignored waits for memory |
| [stall-bound-and-queued-streams](bugs/checker-and-tests/stall-bound-and-queued-streams.md) | The simulator's bound on a stalled call missed two restarts of its timeout |
| [starved-isolation-test](bugs/checker-and-tests/starved-isolation-test.md) | An isolation test timed out on an overloaded machine |
| [three-tests-that-failed-under-load](bugs/checker-and-tests/three-tests-that-failed-under-load.md) | Three tests that failed under load |
| [truncated-run-logs](bugs/checker-and-tests/truncated-run-logs.md) | A report passed although logs of its run had lost data |
| [undetected-mutations](bugs/checker-and-tests/undetected-mutations.md) | Two mutations were no longer detected |
| [undiagnosed-rpc-reports](bugs/checker-and-tests/undiagnosed-rpc-reports.md) | Reports about calls that did not reproduce |
| [zeroed-sealed-log](bugs/checker-and-tests/zeroed-sealed-log.md) | A sealed log whose end was zeros caused a false violation |

### cli

| Entry | Symptom |
|---|---|
| [blob-stalled-result](bugs/cli/blob-stalled-result.md) | `tercet call` with a `$blob` waited without limit for a stream in its result |
| [blob-upload-cut-off](bugs/cli/blob-upload-cut-off.md) | `tercet call` exited with 0 for a `$blob` that was not stored |
| [call-blob-ignores-timeout](bugs/cli/call-blob-ignores-timeout.md) | `tercet call --output` waited an hour for the dead host of a persistent blob |
| [command-interrupted-upload](bugs/cli/command-interrupted-upload.md) | Ctrl-C made a host store a truncated upload as complete |
| [download-beside-broken-reference](bugs/cli/download-beside-broken-reference.md) | `tercet call` discarded a download because a reference in its result was broken |
| [fetch-closed-pipe](bugs/cli/fetch-closed-pipe.md) | `tercet fetch` exited with 0 after the reader of its output had died |
| [fetch-serves-unasked](bugs/cli/fetch-serves-unasked.md) | `tercet fetch` without `--listen` uploaded to other recipients |
| [flattened-argument](bugs/cli/flattened-argument.md) | `tercet call` refused the fields of a flattened parameter |
| [health-closed-pipe](bugs/cli/health-closed-pipe.md) | `tercet health` passed an unavailable node if its output was closed |
| [json-usage-error](bugs/cli/json-usage-error.md) | A usage error was not JSON with `--json` |
| [json-wide-integer](bugs/cli/json-wide-integer.md) | `tercet call` changed an integer above 2^64 |
| [large-message-beside-blob](bugs/cli/large-message-beside-blob.md) | `tercet call` with a `$blob` timed out during a large result |
| [output-dev-stdout](bugs/cli/output-dev-stdout.md) | `--output` destroyed files |
| [output-final-error](bugs/cli/output-final-error.md) | A failed message stream replaced its `--output` file |
| [secret-in-config-error](bugs/cli/secret-in-config-error.md) | The command printed a misplaced key or URI |
| [serve-for-signal](bugs/cli/serve-for-signal.md) | `tercet fetch --serve-for` reported an incomplete fetch of a whole file |
| [signal-ignored](bugs/cli/signal-ignored.md) | `tercet call` ignored signals while it waited for a pipe |
| [status-stderr-full](bugs/cli/status-stderr-full.md) | `tercet call` panicked if standard error was not writable |
| [then-status](bugs/cli/then-status.md) | Three wrong answers of the command |
| [timings-write-failure](bugs/cli/timings-write-failure.md) | `tercet call --timings` reported no call after its method had run |
| [top-node-restart](bugs/cli/top-node-restart.md) | `tercet top` with one target ended at that node's restart |
| [unchecked-then-arguments](bugs/cli/unchecked-then-arguments.md) | `tercet call --then` ignored a misspelled argument |
| [upload-host-killed](bugs/cli/upload-host-killed.md) | `tercet call` exited with 0 although its upload had failed |
| [uri-over-key](bugs/cli/uri-over-key.md) | `tercet host --save-uri` overwrote a private key, and replaced a symbolic link |

### client-helpers

| Entry | Symptom |
|---|---|
| [key-choice](bugs/client-helpers/key-choice.md) | A new `ReplicaSet` mapped a key to the first member that connected |
| [key-replacement-direct-calls](bugs/client-helpers/key-replacement-direct-calls.md) | Replacing a key failed a call |
| [log-healthy](bugs/client-helpers/log-healthy.md) | Healthy nodes logged at `INFO` |
| [miscompiled-deadline](bugs/client-helpers/miscompiled-deadline.md) | An optimized incremental build turned an absent deadline into one in the past |
| [secrets](bugs/client-helpers/secrets.md) | Errors repeated a key or a URI |
| [stale-uri](bugs/client-helpers/stale-uri.md) | `Reconnecting::from_fn` ignored a healthy standby |
| [tutorial-overlap](bugs/client-helpers/tutorial-overlap.md) | The tutorial's shard corrupted a confirmed artifact |

### codec

| Entry | Symptom |
|---|---|
| [buffered-value](bugs/codec/buffered-value.md) | A `Value` inside `tag`, `untagged` or `flatten` escaped the limit on untyped values |
| [changed-number](bugs/codec/changed-number.md) | A float parameter changed a number |
| [fallback-variant](bugs/codec/fallback-variant.md) | `Value` turned `Some(None)` into `None` |
| [large-vector](bugs/codec/large-vector.md) | A `Vec<u8>` over 8 MiB no longer arrived in a tagged enum or an untyped result |
| [named-tuple](bugs/codec/named-tuple.md) | An array filled the fields of a struct by position |
| [renamed-argument](bugs/codec/renamed-argument.md) | `$describe` gave a key that the host ignored |
| [untagged-stream](bugs/codec/untagged-stream.md) | A stream or reference arrived as an integer |
| [untagged-value-count](bugs/codec/untagged-value-count.md) | An `untagged` argument counted its `Value` once for each variant |
| [value-memory](bugs/codec/value-memory.md) | Decoding into `Value` took 143 times the size of the payload |
| [wide-interface](bugs/codec/wide-interface.md) | `connect` accepted any object with many methods |

### driver-starvation

| Entry | Symptom |
|---|---|
| [blocked-log](bugs/driver-starvation/blocked-log.md) | A log subscriber stalled or stopped the node |
| [blocking-handler](bugs/driver-starvation/blocking-handler.md) | One blocking handler stopped other peers' streams |
| [class-packets](bugs/driver-starvation/class-packets.md) | Short calls of an interactive class waited for the packets of a batch class |
| [heap-trim](bugs/driver-starvation/heap-trim.md) | The end of a stampede stalled a host with a large heap for 0.4 s |
| [late-timeouts](bugs/driver-starvation/late-timeouts.md) | A starved caller's timeouts came after a plain timer |
| [light-client](bugs/driver-starvation/light-client.md) | An overloaded host refused a light client |
| [nested-blocking](bugs/driver-starvation/nested-blocking.md) | Handlers that blocked on nested calls stopped the node for good |
| [port-after-shutdown](bugs/driver-starvation/port-after-shutdown.md) | A node's port could stay bound after `shutdown` had returned |
| [replaced-busy-drivers](bugs/driver-starvation/replaced-busy-drivers.md) | A host without enough CPU time completed handshakes, but started no calls |
| [rolling-restart-on-one-machine](bugs/driver-starvation/rolling-restart-on-one-machine.md) | Two fleet workloads fail on one machine |
| [session-lockout](bugs/driver-starvation/session-lockout.md) | A starved host accepted no session, and stalled its gifts |
| [stalled-gifts](bugs/driver-starvation/stalled-gifts.md) | A starved host delays the first calls of gifts (partly open) |
| [stampede-behind-a-network-queue](bugs/driver-starvation/stampede-behind-a-network-queue.md) | A stampede's late calls fail behind a long network queue |
| [start-in-another-class](bugs/driver-starvation/start-in-another-class.md) | A gift of another traffic class panicked the driver |
| [starved-run-queue](bugs/driver-starvation/starved-run-queue.md) | A starved process did not count its driver's wait in the run queue |
| [starved-timers](bugs/driver-starvation/starved-timers.md) | A backlog of blocking handlers stopped all timers |
| [stopped-thread](bugs/driver-starvation/stopped-thread.md) | A wait panicked after its node's runtime had ended |
| [thread-exit-call](bugs/driver-starvation/thread-exit-call.md) | A call from the destructor of a thread-local value aborted the process |
| [thread-limit](bugs/driver-starvation/thread-limit.md) | One download stopped the node if no thread could start |
| [timeout-behind-discards](bugs/driver-starvation/timeout-behind-discards.md) | A timeout waited for two reads of a starved host's socket |
| [woken-task-behind-a-blocking-handler](bugs/driver-starvation/woken-task-behind-a-blocking-handler.md) | One stream stopped while a handler blocked another thread |

### file-streams

| Entry | Symptom |
|---|---|
| [abandoned-read](bugs/file-streams/abandoned-read.md) | Unread streams of an immutable file kept the permits of their reads |
| [appended-file](bugs/file-streams/appended-file.md) | The stream of a file that was only appended to failed |
| [blocked-chunk-destructor](bugs/file-streams/blocked-chunk-destructor.md) | One blocked destructor keeps the chunks of all streams |
| [changed-file](bugs/file-streams/changed-file.md) | A truncated file ended its stream cleanly |
| [dropped-pipe-reader](bugs/file-streams/dropped-pipe-reader.md) | A dropped stream of a pipe took bytes of the next one |
| [dropped-save](bugs/file-streams/dropped-save.md) | A dropped `save` replaced a later file |
| [failed-messages-sent-empty](bugs/file-streams/failed-messages-sent-empty.md) | A `MessageStream` that was passed on after its error arrived empty and complete |
| [failed-save](bugs/file-streams/failed-save.md) | A failed `save` had replaced the file |
| [immutable-proc-file](bugs/file-streams/immutable-proc-file.md) | With `immutable`, a file of `/proc` was sent as empty |
| [mapped-file](bugs/file-streams/mapped-file.md) | A file that was rewritten through `mmap` during its stream arrived mixed |
| [more-results-than-descriptors](bugs/file-streams/more-results-than-descriptors.md) | A caller that awaited more files than the host has descriptors timed out |
| [read-stream-sent-empty](bugs/file-streams/read-stream-sent-empty.md) | A stream that had been read was sent as an empty one |
| [reopen-deadlock](bugs/file-streams/reopen-deadlock.md) | Saves of immutable files timed out when descriptors were scarce |
| [replaced-without-birth-time](bugs/file-streams/replaced-without-birth-time.md) | Without birth times, the stream of an immutable file continued with its replacement |
| [restored-mtime](bugs/file-streams/restored-mtime.md) | A file that was rewritten during its stream arrived mixed |
| [results-before-reads](bugs/file-streams/results-before-reads.md) | A caller that awaited all its files before it read any timed out |
| [reused-inode](bugs/file-streams/reused-inode.md) | The stream of an immutable file continued with the file that had replaced it |
| [save-group](bugs/file-streams/save-group.md) | `save` let another group read a private file |
| [save-link-count](bugs/file-streams/save-link-count.md) | A crash after `save` lost the new file and the earlier one |
| [save-owner](bugs/file-streams/save-owner.md) | `save` failed with `EPERM` in a process that had only `CAP_CHOWN` |
| [shared-offset](bugs/file-streams/shared-offset.md) | Overlapping streams of a cloned file each ended cleanly with half of its bytes |
| [sysctl-file](bugs/file-streams/sysctl-file.md) | A file under `/proc/sys` arrived as one byte |
| [torn-small-file](bugs/file-streams/torn-small-file.md) | A small mapped file arrived with content that it never had |

### other-quotas

| Entry | Symptom |
|---|---|
| [class-backoff](bugs/other-quotas/class-backoff.md) | A worker's batch calls throttled its interactive calls |
| [drop-records](bugs/other-quotas/drop-records.md) | Records of dropped calls broke a published reference |
| [fan-in](bugs/other-quotas/fan-in.md) | Gifts from many givers exceeded the host's limit of sessions |
| [full-health](bugs/other-quotas/full-health.md) | A host that refused references was `Serving` |
| [grant-memory](bugs/other-quotas/grant-memory.md) | A grant cost its host 12 KB for each reference |
| [leak-workload](bugs/other-quotas/leak-workload.md) | Shards' memory grew throughout the leak workload |
| [lookups-through-a-name](bugs/other-quotas/lookups-through-a-name.md) | Lookups through a DNS name exceeded the host's limit of sessions |
| [reclaim-after-restart](bugs/other-quotas/reclaim-after-restart.md) | A dead holder's objects stayed for 100 s if it restarted late |
| [resolve-burst](bugs/other-quotas/resolve-burst.md) | Many gifts that resolved at once closed their session |
| [revocable-burst](bugs/other-quotas/revocable-burst.md) | Revocable gifts and revocations filled their giver's ledger |
| [session-count](bugs/other-quotas/session-count.md) | Each partition had all of `max_sessions` |
| [sessions-of-one-uri](bugs/other-quotas/sessions-of-one-uri.md) | One giver locked the other holders of its URI out |
| [stream-stall](bugs/other-quotas/stream-stall.md) | One revocation stopped its host |
| [unawaited-revoke](bugs/other-quotas/unawaited-revoke.md) | A revocation that nobody awaited leaked memory |
| [uri-identities](bugs/other-quotas/uri-identities.md) | Invented identities took every reference |

### paths-liveness

| Entry | Symptom |
|---|---|
| [certificates-of-an-idle-giver](bugs/paths-liveness/certificates-of-an-idle-giver.md) | An idle giver issued failing certificates for seconds after its host's restart |
| [deferred-peers-and-loss](bugs/paths-liveness/deferred-peers-and-loss.md) | Deferred peers timed out at an idle host after two lost datagrams |
| [dial-back-not-executed](bugs/paths-liveness/dial-back-not-executed.md) | A call that had run was `NotExecuted` after its host had dialled back |
| [dial-back-route](bugs/paths-liveness/dial-back-route.md) | Gifts of a host behind NAT failed after a lost connection or a restart |
| [discarded-burst](bugs/paths-liveness/discarded-burst.md) | A discarded burst is repaired at one datagram in each round trip |
| [dropped-segmented-sends](bugs/paths-liveness/dropped-segmented-sends.md) | A path that drops segmented sends counted as working |
| [endless-acknowledgement-requests](bugs/paths-liveness/endless-acknowledgement-requests.md) | A connection that bulk data avoided got empty records without end |
| [failure-detection](bugs/paths-liveness/failure-detection.md) | Suspicion came late on a long round trip |
| [few-connections](bugs/paths-liveness/few-connections.md) | A handoff timed out at a node without UDP that had fewer connections than sessions |
| [filter-after-first-message](bugs/paths-liveness/filter-after-first-message.md) | A call that had run was reported as refused by the caller's peer filter |
| [full-send-buffer](bugs/paths-liveness/full-send-buffer.md) | A silent primary connection was not replaced once its send buffer was full |
| [handshake-after-partition](bugs/paths-liveness/handshake-after-partition.md) | After a partition, a new handoff waited for the backoff of older handshakes |
| [idle-time-as-stall](bugs/paths-liveness/idle-time-as-stall.md) | Idle time before a stall extended the leases of silent peers |
| [killed-initiator](bugs/paths-liveness/killed-initiator.md) | With one protocol blocked, calls to a killed host waited for their timeout |
| [late-name](bugs/paths-liveness/late-name.md) | A call to a killed host waited for its timeout, if that host's name had resolved late |
| [late-redial-over-tcp](bugs/paths-liveness/late-redial-over-tcp.md) | A holder without UDP found the successor of a planned stop 0.4 s late |
| [late-refusal](bugs/paths-liveness/late-refusal.md) | The refusal of a host's old process broke references, or ended the watch of its name |
| [lease-on-long-round-trip](bugs/paths-liveness/lease-on-long-round-trip.md) | On a long round trip, idle sessions ended in a partition as long as the lease |
| [lower-lease-of-peer](bugs/paths-liveness/lower-lease-of-peer.md) | Without UDP, a partition within the peer's lower lease ended sessions |
| [mtu-black-hole](bugs/paths-liveness/mtu-black-hole.md) | Bulk data kept returning to connections that carried nothing |
| [named-node-behind-nat](bugs/paths-liveness/named-node-behind-nat.md) | A call to a live node behind NAT ended as `PortClosed` |
| [nat-second-session](bugs/paths-liveness/nat-second-session.md) | Sessions that were started toward a NAT mapping neither followed nor shared it |
| [nat-without-udp](bugs/paths-liveness/nat-without-udp.md) | Gifts of a host behind NAT failed at a recipient with several partitions, without UDP |
| [offload-after-one-error](bugs/paths-liveness/offload-after-one-error.md) | One peer's send error turned segmentation offload off for all peers |
| [one-way-partition](bugs/paths-liveness/one-way-partition.md) | A host that received nothing stayed `Healthy` |
| [overdue-dial](bugs/paths-liveness/overdue-dial.md) | Bulk data waited a second for a lost SYN |
| [partition-before-blocked-udp](bugs/paths-liveness/partition-before-blocked-udp.md) | A partition within the lease ended sessions if only TCP worked afterwards |
| [partition](bugs/paths-liveness/partition.md) | Sessions ended in a partition that was shorter than the lease |
| [pings-on-unanswered-connection](bugs/paths-liveness/pings-on-unanswered-connection.md) | A session without UDP kept an unanswered connection until its lease expired |
| [restart-unnoticed-over-tcp](bugs/paths-liveness/restart-unnoticed-over-tcp.md) | A holder without UDP noticed a restart after 70 s |
| [silent-address-delays-failover](bugs/paths-liveness/silent-address-delays-failover.md) | `choose_by_key` waited 10 s for a replica that had stopped |
| [silent-handshake-connection](bugs/paths-liveness/silent-handshake-connection.md) | A handshake did not replace a connection that dropped all bytes |
| [slow-fallback](bugs/paths-liveness/slow-fallback.md) | The move to TCP timed out chains of gifts |
| [small-pool](bugs/paths-liveness/small-pool.md) | Hosts that were cut off blocked a small pool |
| [stale-addresses-of-a-successor](bugs/paths-liveness/stale-addresses-of-a-successor.md) | A holder looked for a successor at stale addresses for 10 s, or until its token expired |
| [stale-blocked-address](bugs/paths-liveness/stale-blocked-address.md) | A live host was reported dead after one handshake over TCP |
| [stale-certificates](bugs/paths-liveness/stale-certificates.md) | Stale certificates made a valid one time out |
| [stall-as-missing-acknowledgement](bugs/paths-liveness/stall-as-missing-acknowledgement.md) | After its own pause, a host took a healthy caller for unreachable |
| [unpolled-receiver](bugs/paths-liveness/unpolled-receiver.md) | A receiver that needed a connection was not polled |
| [withheld-call-over-tcp](bugs/paths-liveness/withheld-call-over-tcp.md) | A paused host was suspect 8 s after a withheld call on a connection |

### payload-memory

| Entry | Symptom |
|---|---|
| [arguments-behind-results](bugs/payload-memory/arguments-behind-results.md) | On a full node, large arguments waited for as long as results kept arriving |
| [copied-containers](bugs/payload-memory/copied-containers.md) | The copies of containers in Python results had no limit |
| [cycles-between-pools](bugs/payload-memory/cycles-between-pools.md) | Queued calls hold the memory that their predecessors need |
| [dead-uploaders](bugs/payload-memory/dead-uploaders.md) | Peers that stopped during their large calls stalled every other large call |
| [detached-behind-reservation](bugs/payload-memory/detached-behind-reservation.md) | A killed caller's detached call never ran behind calls that waited in `reserve_result` |
| [detached-call-behind-results](bugs/payload-memory/detached-call-behind-results.md) | A killed caller's detached call never ran behind large results |
| [gift-behind-reservation](bugs/payload-memory/gift-behind-reservation.md) | A gift waited for the other reservations of its giver |
| [gift-behind-results](bugs/payload-memory/gift-behind-results.md) | A gift waited for its giver's Python results |
| [gift-behind-running-handlers](bugs/payload-memory/gift-behind-running-handlers.md) | A gift waited too long for its giver's handlers, or lifted their limit |
| [large-call-behind-stream](bugs/payload-memory/large-call-behind-stream.md) | A large call was never sent beside a concurrent call |
| [local-deadlock](bugs/payload-memory/local-deadlock.md) | Nested local calls deadlocked on their credit |
| [medium-results-of-killed-callers](bugs/payload-memory/medium-results-of-killed-callers.md) | Killed callers kept 883 MiB in results of 60 KB |
| [memory-deadlock](bugs/payload-memory/memory-deadlock.md) | Large payloads waited for each other's memory |
| [memory-wait-ends-early](bugs/payload-memory/memory-wait-ends-early.md) | A large call that waited for memory was refused after 30 s, whatever its timeout |
| [nested-reservations](bugs/payload-memory/nested-reservations.md) | Reservations deadlocked with those of nested calls |
| [nested-result-deadlock](bugs/payload-memory/nested-result-deadlock.md) | Running calls and their nested results waited for each other's memory |
| [one-way-callers-memory](bugs/payload-memory/one-way-callers-memory.md) | Callers that received nothing kept a host's memory full |
| [overdraft-closes-others](bugs/payload-memory/overdraft-closes-others.md) | A full node closed a healthy session |
| [paused-peer-of-full-node](bugs/payload-memory/paused-peer-of-full-node.md) | A short pause of a caller lost its large calls at a full host |
| [queued-result-of-dead-host](bugs/payload-memory/queued-result-of-dead-host.md) | A call whose result waited behind another from a dead host timed out late |
| [reply-memory](bugs/payload-memory/reply-memory.md) | Results with a reference escaped their session's limit |
| [reserved-results-of-dead-callers](bugs/payload-memory/reserved-results-of-dead-callers.md) | The reserved results of dead callers stop healthy ones |
| [reserved-results-of-paused-callers](bugs/payload-memory/reserved-results-of-paused-callers.md) | The reserved results of paused callers stop healthy ones |
| [result-memory](bugs/payload-memory/result-memory.md) | Python results were copied beyond their session's share of memory |
| [silent-peer-of-previous-release](bugs/payload-memory/silent-peer-of-previous-release.md) | A silent peer of 0.3.0 keeps the memory of its payloads |
| [slow-caller-lock](bugs/payload-memory/slow-caller-lock.md) | One slow caller stalled every caller of an object with a lock |
| [suspect-callers-queue](bugs/payload-memory/suspect-callers-queue.md) | A caller that paused for 3 s lost the results of all its queued calls |
| [writable-wakeup](bugs/payload-memory/writable-wakeup.md) | `writable()` missed its wake-up |

### python-lifecycle

| Entry | Symptom |
|---|---|
| [cancelled-method-overlap](bugs/python-lifecycle/cancelled-method-overlap.md) | The thread of a cancelled Python method overwrote its successor's confirmed write |
| [closed-loop](bugs/python-lifecycle/closed-loop.md) | A call on a closed event loop was never refused |
| [exit-abort](bugs/python-lifecycle/exit-abort.md) | A Python process aborted at exit while it sent dataclass instances |
| [exit-in-async-loader](bugs/python-lifecycle/exit-in-async-loader.md) | `sys.exit` in an `async def` loader ended the host's event loop |
| [exit-in-async-method](bugs/python-lifecycle/exit-in-async-method.md) | `SystemExit` in an `async def` method ended the host |
| [finalizer-of-closed-loop](bugs/python-lifecycle/finalizer-of-closed-loop.md) | Python drops the objects of a closed event loop in another thread |
| [finalizers-on-other-loop](bugs/python-lifecycle/finalizers-on-other-loop.md) | Python's `shutdown` did not wait for the objects of an event loop in another thread |
| [fork-closes-reused-inode](bugs/python-lifecycle/fork-closes-reused-inode.md) | A forked child lost a file of the program that had the inode of an earlier lock |
| [fork-deadlock](bugs/python-lifecycle/fork-deadlock.md) | Starting a node while another thread forked stopped the process |
| [fork-during-first-use](bugs/python-lifecycle/fork-during-first-use.md) | A forked Python child hung in what another thread was using for the first time |
| [fork-hang](bugs/python-lifecycle/fork-hang.md) | A forked child hung if its parent was logging, or dialling for the first time |
| [fork-in-handler](bugs/python-lifecycle/fork-in-handler.md) | A child that a `def` method forked hung after it had waited 1 s |
| [forked-messages](bugs/python-lifecycle/forked-messages.md) | A forked child read its parent's buffered messages |
| [interrupted-finalizers](bugs/python-lifecycle/interrupted-finalizers.md) | Ctrl-C or SIGTERM ended a Python host without dropping its objects |
| [interrupted-shutdown](bugs/python-lifecycle/interrupted-shutdown.md) | Ctrl-C during `shutdown` waited for the whole timeout |
| [object-ends-with-loop](bugs/python-lifecycle/object-ends-with-loop.md) | A Python object ended with the event loop that hosted it |
| [object-in-use-at-shutdown](bugs/python-lifecycle/object-in-use-at-shutdown.md) | Ctrl-C during one long `def` method lost all buffered writes of its object |
| [objects-at-exit](bugs/python-lifecycle/objects-at-exit.md) | A threaded Python host exited without dropping its objects |
| [python-log-filter](bugs/python-lifecycle/python-log-filter.md) | An exception in a log filter ended Python's log thread |
| [shutdown-in-another-thread](bugs/python-lifecycle/shutdown-in-another-thread.md) | A shutdown in another thread finalized a closed loop's objects there (K196) |
| [shutdown-taken-for-restart](bugs/python-lifecycle/shutdown-taken-for-restart.md) | A plain shutdown passed for a planned restart, and the exit lost buffered writes |
| [task-group-keeps-directory](bugs/python-lifecycle/task-group-keeps-directory.md) | A method that had handled a `TaskGroup`'s error kept the state directory locked |

### python-streams

| Entry | Symptom |
|---|---|
| [abandoned-read-all](bugs/python-streams/abandoned-read-all.md) | An abandoned `read_all` or `save` could not be stopped |
| [abandoned-writable](bugs/python-streams/abandoned-writable.md) | A `writable()` that had timed out blocked every later one |
| [abort-ignored](bugs/python-streams/abort-ignored.md) | `ByteWriter.abort` was ignored during a write |
| [anext-default](bugs/python-streams/anext-default.md) | `await anext(byte_stream, None)` never returned |
| [cancelled-save-outcome](bugs/python-streams/cancelled-save-outcome.md) | A Python `save` reported a timeout or an error although it had replaced its file |
| [close-hangs-reader](bugs/python-streams/close-hangs-reader.md) | `ByteStream.close()` left a waiting reader suspended |
| [closed-generator-ends-cleanly](bugs/python-streams/closed-generator-ends-cleanly.md) | `shutdown_asyncgens` truncated a `MessageStream` without an error |
| [closed-source](bugs/python-streams/closed-source.md) | A Python `MessageStream` of a closed source ended normally |
| [concurrent-reads](bugs/python-streams/concurrent-reads.md) | Concurrent reads of a Python stream got its items in any order |
| [gathered-reads](bugs/python-streams/gathered-reads.md) | Gathered reads of a Python stream returned its messages out of order |
| [gathered-saves](bugs/python-streams/gathered-saves.md) | `gather` of many saves blocked the event loop |
| [handler-installed-during-upload](bugs/python-streams/handler-installed-during-upload.md) | A signal handler that was installed during an upload let Ctrl-C store it truncated |
| [incomplete-stream-ends-cleanly](bugs/python-streams/incomplete-stream-ends-cleanly.md) | An incomplete Python `MessageStream` ended cleanly |
| [interrupted-read](bugs/python-streams/interrupted-read.md) | A Python reader lost messages from its buffer |
| [python-interrupted-upload](bugs/python-streams/python-interrupted-upload.md) | Ctrl-C made a host store a Python program's truncated upload as complete |
| [python-save](bugs/python-streams/python-save.md) | Python's `save` kept a set-user-ID bit, and resolved its path late |
| [python-terminated-upload](bugs/python-streams/python-terminated-upload.md) | SIGTERM made a host store a Python program's truncated upload as complete |
| [quiet-pipe-source](bugs/python-streams/quiet-pipe-source.md) | A Python `MessageStream` could not close the buffered file of a quiet pipe (K41) |
| [quiet-source-leak](bugs/python-streams/quiet-source-leak.md) | A quiet blocking source of a `MessageStream` was never closed |
| [read-behind-another-loop](bugs/python-streams/read-behind-another-loop.md) | A read waited for good behind that of a stopped event loop |
| [save-absorbs-cancellation](bugs/python-streams/save-absorbs-cancellation.md) | A task that awaited the task of a Python `save` could lose its cancellation |
| [save-in-wait-for](bugs/python-streams/save-in-wait-for.md) | On Python 3.11, a cancelled `wait_for` reported a timeout for a `save` that had replaced its file |
| [save-with-two-cancellations](bugs/python-streams/save-with-two-cancellations.md) | A task lost a cancellation around `wait_for(save)` (K42), or the result of its save's task (K33) |
| [source-context](bugs/python-streams/source-context.md) | The sources of Python message streams ran with the wrong context variables |
| [wrapped-pipe](bugs/python-streams/wrapped-pipe.md) | After Ctrl-C, the truncated stream of a wrapped pipe was complete |

### python-threads

| Entry | Symptom |
|---|---|
| [blocking-finalizer](bugs/python-threads/blocking-finalizer.md) | A blocking `__del__` stopped the `def` methods of every caller |
| [class-shares](bugs/python-threads/class-shares.md) | Python's handler threads ignored the weights of traffic classes and a caller's limit |
| [dispatcher-stops](bugs/python-threads/dispatcher-stops.md) | An attribute that hid a method stopped every Python object of the node |
| [gift-behind-threads](bugs/python-threads/gift-behind-threads.md) | A gift waited for its giver's share of the Python handler threads |
| [givers-fill-threads](bugs/python-threads/givers-fill-threads.md) | The long `def` methods of two givers hold every Python handler thread (open) |
| [handler-thread-loss](bugs/python-threads/handler-thread-loss.md) | An exception with a lone surrogate ended a handler thread |
| [health-behind-handlers](bugs/python-threads/health-behind-handlers.md) | Health checks waited for Python's handler threads |
| [nested-calls-share-threads](bugs/python-threads/nested-calls-share-threads.md) | Nested `def` calls of one caller wait for each other while threads are free (open) |
| [paused-uploader](bugs/python-threads/paused-uploader.md) | One paused uploader held every handler thread |
| [save-deadlock](bugs/python-threads/save-deadlock.md) | More than 512 concurrent Python `save` calls stopped the process |
| [second-thread-starved](bugs/python-threads/second-thread-starved.md) | A caller with one open `def` call got no second thread on a busy host |
| [stalled-callers](bugs/python-threads/stalled-callers.md) | Several stalled callers held every Python handler thread |
| [start-after-failure](bugs/python-threads/start-after-failure.md) | A detached call started after its handoff had failed |
| [start-after-revoke](bugs/python-threads/start-after-revoke.md) | A Python method started after `revoke()` had succeeded |
| [unlimited-handler-threads](bugs/python-threads/unlimited-handler-threads.md) | The threads that replace stalled Python handlers had no limit |
| [upload-starves-loop](bugs/python-threads/upload-starves-loop.md) | One upload stopped every `async def` method of a Python host |
| [waiting-sources](bugs/python-threads/waiting-sources.md) | Unread streams of blocking generators stopped a Python host |

### python-values

| Entry | Symptom |
|---|---|
| [changed-values](bugs/python-values/changed-values.md) | Python values arrived different without an error |
| [colliding-keys](bugs/python-values/colliding-keys.md) | Dictionary keys with one hash stopped a Python host |
| [colliding-probes](bugs/python-values/colliding-probes.md) | Dictionary keys with one probe sequence stopped a Python host |
| [fetch-metadata-replaced](bugs/python-values/fetch-metadata-replaced.md) | An interceptor's default replaced the metadata of a blob's reference |
| [forward-annotation](bugs/python-values/forward-annotation.md) | On Python 3.14, `@tercet.method` raised `NameError` for an unquoted forward reference |
| [interceptor-bypass](bugs/python-values/interceptor-bypass.md) | Python's interceptors did not see `$describe` or the administration |
| [interceptor-keeps-arguments](bugs/python-values/interceptor-keeps-arguments.md) | A Python interceptor that converted an exception kept the call's gifts |
| [method-mark-leak](bugs/python-values/method-mark-leak.md) | `tercet.method(Base.name)` exposed the method on every subclass |
| [python-secrets](bugs/python-values/python-secrets.md) | Python's errors repeated a misplaced key or URI |
| [python-wide-integer](bugs/python-values/python-wide-integer.md) | Python could not send an integer that it had received |
| [reply-before-interceptor-exit](bugs/python-values/reply-before-interceptor-exit.md) | A Python call was confirmed before its interceptors had exited |
| [shared-decimal-context](bugs/python-values/shared-decimal-context.md) | Python handlers shared one `decimal` context |
| [valid-keys-refused](bugs/python-values/valid-keys-refused.md) | Python refused keys with two references to one object |

### restarts

| Entry | Symptom |
|---|---|
| [blocking-job-after-takeover](bugs/restarts/blocking-job-after-takeover.md) | A predecessor's blocking job overwrites a write that its successor has confirmed |
| [calls-lost-in-a-restart](bugs/restarts/calls-lost-in-a-restart.md) | A planned restart loses calls that a shutdown completes |
| [crash-after-a-rollback](bugs/restarts/crash-after-a-rollback.md) | A crash of release 0.4.0 after a rollback makes the next upgrade lose every reference |
| [drain-after-takeover](bugs/restarts/drain-after-takeover.md) | A successor's drain ignores inherited certificates |
| [eviction-panic](bugs/restarts/eviction-panic.md) | A remote eviction on a full disk aborts its node |
| [extended-gift-lifetimes](bugs/restarts/extended-gift-lifetimes.md) | Restarts extended a gift's lifetime |
| [gifts-between-drops](bugs/restarts/gifts-between-drops.md) | A takeover failed valid gifts with `CallDropped` |
| [host-without-a-loader](bugs/restarts/host-without-a-loader.md) | A host without a loader breaks the references that arrive before its `host_persistent` |
| [interrupted-result-error](bugs/restarts/interrupted-result-error.md) | A large result that a restart interrupted reported a broken reference |
| [interrupted-successor](bugs/restarts/interrupted-successor.md) | An interrupted successor still takes the node over, and exits |
| [introduction-after-an-eviction](bugs/restarts/introduction-after-an-eviction.md) | An evicted worker passes the introduction filter after a restart |
| [large-handover-record](bugs/restarts/large-handover-record.md) | A takeover loses a record that exceeds the socket's buffer |
| [lost-directory-lock](bugs/restarts/lost-directory-lock.md) | Reading or removing `lock` lets a second process load the same objects |
| [lower-token-lifetime](bugs/restarts/lower-token-lifetime.md) | A holder's lower token lifetime broke its references at a takeover |
| [moved-host-that-dialled](bugs/restarts/moved-host-that-dialled.md) | A holder did not follow a host that had started their session |
| [order-of-a-new-persistent-object](bugs/restarts/order-of-a-new-persistent-object.md) | A recipient overtakes the calls before `host_persistent` |
| [overlapping-takeovers](bugs/restarts/overlapping-takeovers.md) | Two overlapping takeovers of a build node block each other |
| [own-certificates](bugs/restarts/own-certificates.md) | A host's own certificates did not survive its planned restart |
| [pause-test-under-load](bugs/restarts/pause-test-under-load.md) | The test that pauses a takeover failed under load |
| [port-held-by-a-child](bugs/restarts/port-held-by-a-child.md) | A node could not listen on the address of one that had just shut down |
| [replaced-giver-key](bugs/restarts/replaced-giver-key.md) | A restart broke the gifts of a trusted giver after another one's key was replaced |
| [replicas-during-takeover](bugs/restarts/replicas-during-takeover.md) | A takeover made `choose_by_key` choose another member |
| [restoration-at-limits](bugs/restarts/restoration-at-limits.md) | A takeover within the limits broke references with `Limit` |
| [restored-gift-of-a-promise](bugs/restarts/restored-gift-of-a-promise.md) | The gift of a promise broke at a takeover, or hung and panicked its recipient |
| [restored-state-directory](bugs/restarts/restored-state-directory.md) | A backup, a move or a power loss undoes a confirmed revocation |
| [restriction-of-a-persistent-object](bugs/restarts/restriction-of-a-persistent-object.md) | `host_persistent` and the loader discard a grant and a revoker |
| [second-successor](bugs/restarts/second-successor.md) | A second successor took the lock from the one that had the sockets |
| [shutdown-refuses-holders](bugs/restarts/shutdown-refuses-holders.md) | A shutdown breaks the persistent references of holders that the host had dialled |
| [silent-successor](bugs/restarts/silent-successor.md) | Silent connections to the handover socket delayed a restart |
| [state-of-an-ended-session](bugs/restarts/state-of-an-ended-session.md) | Writers hung after a takeover, and withheld calls had no memory limit |
| [successor-gives-up](bugs/restarts/successor-gives-up.md) | No process serves after a takeover |
| [systemd-store](bugs/restarts/systemd-store.md) | Systemd's store blocks the next start, or loses gifts |
| [takeover-with-large-log](bugs/restarts/takeover-with-large-log.md) | A large log makes a takeover last seconds, and its report wrong |
| [unreleased-references](bugs/restarts/unreleased-references.md) | A restarting node releases nothing (K236) |
| [unrenewed-tokens](bugs/restarts/unrenewed-tokens.md) | A reference in constant use broke at a restart once it was older than its token |
| [unreported-restoration](bugs/restarts/unreported-restoration.md) | `Reconnecting::next_reference` misses the restart of a persistent object's host |

### silent-giver

| Entry | Symptom |
|---|---|
| [callback-in-another-session](bugs/silent-giver/callback-in-another-session.md) | A gift waited for a call to its paused giver through a URI |
| [detach-hides-silent-giver](bugs/silent-giver/detach-hides-silent-giver.md) | `detach()` returned `Ok` for a call that the library had cancelled |
| [early-timeout-of-silent-giver](bugs/silent-giver/early-timeout-of-silent-giver.md) | A call with a timeout of 30 s ended as `Timeout` with 5 s |
| [paused-giver-result](bugs/silent-giver/paused-giver-result.md) | A paused giver got the early result of its cancelled handler as `Ok` |
| [paused-giver](bugs/silent-giver/paused-giver.md) | A silent giver held up a confirmed gift |
| [silent-giver-callback-scans](bugs/silent-giver/silent-giver-callback-scans.md) | A silent giver's queued calls held up a gift for 625 ms each, or for 30 s |
| [silent-giver-queue](bugs/silent-giver/silent-giver-queue.md) | A gift waited 0.6 s for each queued call of its dead giver |

### tercet-build

| Entry | Symptom |
|---|---|
| [advertised-port](bugs/tercet-build/advertised-port.md) | A node with `--advertise` and no port of its own was unreachable at its first start |
| [bazel-keepalive](bugs/tercet-build/bazel-keepalive.md) | With Bazel's execution keepalive, a long action restarted without end |
| [brief-full-disk](bugs/tercet-build/brief-full-disk.md) | A command that failed on a nearly full disk was cached as a success |
| [build-frozen-health](bugs/tercet-build/build-frozen-health.md) | A shard that could store nothing passed `tercet health` |
| [build-neighbor-action](bugs/tercet-build/build-neighbor-action.md) | A truncated output was cached if another job noticed the full disk first |
| [build-node-directory](bugs/tercet-build/build-node-directory.md) | A shard's own directory as `--shards` made its blobs unreachable |
| [build-paused-gateway](bugs/tercet-build/build-paused-gateway.md) | A gateway that was paused while shards left and returned reported confirmed blobs as missing |
| [build-port-collision](bugs/tercet-build/build-port-collision.md) | Two nodes of a grown cluster stored the same port |
| [build-rollback](bugs/tercet-build/build-rollback.md) | Replaced results returned after a downgrade and a second upgrade |
| [build-stop-all-processes](bugs/tercet-build/build-stop-all-processes.md) | `cluster` failed when all its processes got SIGTERM |
| [cancel-after-shard-restart](bugs/tercet-build/cancel-after-shard-restart.md) | A cancelled command kept running after a failure |
| [cluster-full-log](bugs/tercet-build/cluster-full-log.md) | `tercet-build` panicked if its standard output was on a full disk |
| [cluster-unmounted-restart](bugs/tercet-build/cluster-unmounted-restart.md) | Under `cluster`, a shard whose disk was unmounted counted as removed |
| [cluster-worker-kills](bugs/tercet-build/cluster-worker-kills.md) | One failed restart ended the whole cluster |
| [command-kills-worker](bugs/tercet-build/command-kills-worker.md) | A command that kills its worker starts dozens of times |
| [copied-file-after-kill](bugs/tercet-build/copied-file-after-kill.md) | Files that were copied into a killed shard were reported missing after its restart |
| [corrupt-record](bugs/tercet-build/corrupt-record.md) | A damaged record was served as a successful result |
| [cut-off-gateway](bugs/tercet-build/cut-off-gateway.md) | A gateway that was cut off from a live shard denied what that shard had confirmed |
| [cut-scheduler](bugs/tercet-build/cut-scheduler.md) | A scheduler that reached no shard or worker failed healthy actions |
| [damaged-range](bugs/tercet-build/damaged-range.md) | A range of a blob that was damaged during its download was returned as right |
| [deleted-files](bugs/tercet-build/deleted-files.md) | Deleting one running shard's files left single copies, and then misses |
| [directory-only-result](bugs/tercet-build/directory-only-result.md) | The action cache ignored `root_directory_digest` |
| [discarded-attempt](bugs/tercet-build/discarded-attempt.md) | A discarded result reached the client after its scheduler was killed |
| [drain-after-gateway](bugs/tercet-build/drain-after-gateway.md) | A paused gateway made each shard's stop take 21 s instead of 11 s |
| [early-resource-error](bugs/tercet-build/early-resource-error.md) | A result was cached although its standard error reported a full disk |
| [emptied-substitute](bugs/tercet-build/emptied-substitute.md) | An emptied shard did not get back the copies that it had in place of a full one |
| [empty-uri-file](bugs/tercet-build/empty-uri-file.md) | A gateway denied confirmed blobs while a new URI file was empty |
| [failed-device](bugs/tercet-build/failed-device.md) | A shard whose device had failed denied its blobs, and was never replaced |
| [failed-disk-cache](bugs/tercet-build/failed-disk-cache.md) | One shard with a failed disk turned off the action cache |
| [failed-replacement](bugs/tercet-build/failed-replacement.md) | A failed update deleted the confirmed result |
| [fixed-limits](bugs/tercet-build/fixed-limits.md) | A failure at one worker's limit on descriptors or stack was cached (K44) |
| [full-cluster-growth](bugs/tercet-build/full-cluster-growth.md) | Empty shards did not repair a full cluster |
| [full-disk-start](bugs/tercet-build/full-disk-start.md) | No shard started on a full or read-only disk |
| [full-worker-jobs](bugs/tercet-build/full-worker-jobs.md) | One node's full disk failed the cluster's actions |
| [gateway-start-during-join](bugs/tercet-build/gateway-start-during-join.md) | A gateway that started with a new shard confirmed blobs that other gateways denied |
| [hidden-refusal](bugs/tercet-build/hidden-refusal.md) | A command that hid a refused allocation or `fork` was cached as a success |
| [input-properties](bugs/tercet-build/input-properties.md) | Node properties of inputs were ignored |
| [inputs-fill-disk](bugs/tercet-build/inputs-fill-disk.md) | Actions failed because their inputs together filled a worker's disk |
| [killed-supervisor](bugs/tercet-build/killed-supervisor.md) | A killed supervisor left its command's processes |
| [killed-worker](bugs/tercet-build/killed-worker.md) | A command that killed its worker started dozens of times (K48) |
| [large-neighbors](bugs/tercet-build/large-neighbors.md) | Actions that fitted on every worker, but not together, failed |
| [limited-read](bugs/tercet-build/limited-read.md) | A read with `read_limit` returned damaged bytes with OK |
| [long-input-paths](bugs/tercet-build/long-input-paths.md) | 48,000 inputs with long paths were refused |
| [long-job-without-scheduler](bugs/tercet-build/long-job-without-scheduler.md) | A job's result was abandoned 31 s after the last scheduler died |
| [long-link-target](bugs/tercet-build/long-link-target.md) | An input tree of 1 MB took 1.2 GB in the gateway |
| [lost-shard](bugs/tercet-build/lost-shard.md) | Inputs on a lost shard gave `UNAVAILABLE` after 158 s |
| [merged-directories](bugs/tercet-build/merged-directories.md) | Removing one of a list's directories stopped a gateway's writes |
| [missing-during-restart](bugs/tercet-build/missing-during-restart.md) | Confirmed blobs were reported missing while a shard restarted |
| [obsolete-scans](bugs/tercet-build/obsolete-scans.md) | Scans for earlier lists piled up |
| [output-beyond-full-shards](bugs/tercet-build/output-beyond-full-shards.md) | Actions failed in a large full cluster although empty shards had joined |
| [output-type](bugs/tercet-build/output-type.md) | An output of the wrong type was cached |
| [oversized-action](bugs/tercet-build/oversized-action.md) | An action that overflowed a disk ran 123 times |
| [oversized-output](bugs/tercet-build/oversized-output.md) | An output that fitted no shard ran its command 16 times |
| [oversized-upload](bugs/tercet-build/oversized-upload.md) | Uploads that fitted nowhere made small uploads fail |
| [overwritten-proof](bugs/tercet-build/overwritten-proof.md) | Removing a lost shard could stop every write |
| [pause-during-disk-probe](bugs/tercet-build/pause-during-disk-probe.md) | A worker took its own pause for a stalled disk, and a test's faults could precede a redemption |
| [paused-worker-job](bugs/tercet-build/paused-worker-job.md) | A paused worker abandoned a job for which a client waited |
| [python-worker-timeout](bugs/tercet-build/python-worker-timeout.md) | The Python example worker reported a timeout with an unknown variant |
| [readded-shards](bugs/tercet-build/readded-shards.md) | Shards that were listed again denied blobs, and brought back replaced results |
| [reads-during-takeover](bugs/tercet-build/reads-during-takeover.md) | A shard's takeover failed the gateway's reads |
| [rejoined-shard](bugs/tercet-build/rejoined-shard.md) | Confirmed outputs were `NOT_FOUND` when a removed shard was listed again |
| [renamed-directory](bugs/tercet-build/renamed-directory.md) | A shard whose directory was renamed left the map |
| [reopened-log](bugs/tercet-build/reopened-log.md) | Writing to `/dev/stderr` truncated the log of a command |
| [repeated-upload](bugs/tercet-build/repeated-upload.md) | A failed second upload hid a confirmed blob |
| [replica-answers](bugs/tercet-build/replica-answers.md) | Replicas reported confirmed files as missing, and one shard could stop all writes |
| [restart-ends-node](bugs/tercet-build/restart-ends-node.md) | `restart` ended a healthy scheduler, and hung on a shard without its directory |
| [restore-in-place](bugs/tercet-build/restore-in-place.md) | A replaced result returned after all shards were restored over their directories |
| [restored-inode](bugs/tercet-build/restored-inode.md) | A restore returned replaced results on a file system without creation times |
| [restored-removal](bugs/tercet-build/restored-removal.md) | A replaced result returned when the shards with restored copies of its replacement left |
| [restored-result](bugs/tercet-build/restored-result.md) | A replaced action result returned when every shard was restored |
| [resumed-gateway](bugs/tercet-build/resumed-gateway.md) | A gateway that resumed from a pause searched with its old list |
| [reused-input-properties](bugs/tercet-build/reused-input-properties.md) | One action's owner and extended attributes reached another's cached output |
| [reverted-uri](bugs/tercet-build/reverted-uri.md) | A concurrent change of the map brought back a moved shard's old URI |
| [rolled-back-shard](bugs/tercet-build/rolled-back-shard.md) | A shard that was rolled back to 0.3.0 confirmed writes that the others denied |
| [rolling-restart](bugs/tercet-build/rolling-restart.md) | A rolling restart of shards failed every search for a new blob |
| [search-asks-every-shard](bugs/tercet-build/search-asks-every-shard.md) | Every miss asked every shard, and one shard that was down failed them all |
| [second-outage](bugs/tercet-build/second-outage.md) | A long action got no retry at its second outage |
| [shard-memory](bugs/tercet-build/shard-memory.md) | A shard kept the output lists of finished jobs |
| [shard-outage](bugs/tercet-build/shard-outage.md) | A build fails while one shard is down |
| [shared-pull-path](bugs/tercet-build/shared-pull-path.md) | Large outputs waited for one another |
| [sibling-group](bugs/tercet-build/sibling-group.md) | Another service's limit kept a worker's results out of the cache |
| [silent-removal](bugs/tercet-build/silent-removal.md) | Replacing shards lost confirmed blobs |
| [skip-cache-old-result](bugs/tercet-build/skip-cache-old-result.md) | A result that was not cached left the old one after `skip_cache_lookup` |
| [slow-list](bugs/tercet-build/slow-list.md) | A gateway whose list takes over 2 s to read confirms no write |
| [space-during-removal](bugs/tercet-build/space-during-removal.md) | A worker refused a job while it removed a finished job's files |
| [space-wait](bugs/tercet-build/space-wait.md) | A job that waited for space failed or starved, although a worker had room |
| [staggered-join](bugs/tercet-build/staggered-join.md) | Lists that were changed 1.8 s apart made confirmed blobs missing |
| [stale-result](bugs/tercet-build/stale-result.md) | A replaced action result returned when shards joined |
| [stale-stored-inventory](bugs/tercet-build/stale-stored-inventory.md) | A gateway that started while a shard was down missed its latest misplaced files |
| [stalled-reads](bugs/tercet-build/stalled-reads.md) | A shard whose reads stalled stayed `serving` |
| [stalled-shard-threads](bugs/tercet-build/stalled-shard-threads.md) | A stalled shard with 512 blocked writes answered nothing |
| [stalled-shard](bugs/tercet-build/stalled-shard.md) | A shard whose disk stalled during uploads stopped answering searches |
| [stalled-worker-queue](bugs/tercet-build/stalled-worker-queue.md) | Jobs left a worker with a stalled disk at four every 15 s |
| [temporary-directory-damage](bugs/tercet-build/temporary-directory-damage.md) | A shard blamed a blob for an error of its temporary directory |
| [text-file-busy](bugs/tercet-build/text-file-busy.md) | A tool failed with "Text file busy", and its empty output was cached |
| [timeout-after-pause](bugs/tercet-build/timeout-after-pause.md) | A command that ended in time was reported as timed out |
| [timeout-own-group](bugs/tercet-build/timeout-own-group.md) | A command with its own process group escaped its timeout |
| [truncated-copy](bugs/tercet-build/truncated-copy.md) | A truncated copy was never replaced |
| [truncated-input](bugs/tercet-build/truncated-input.md) | A command ran with an emptied input |
| [unconfirmed-first-map](bugs/tercet-build/unconfirmed-first-map.md) | A gateway that started before the shards stopped all builds |
| [unmounted-inputs](bugs/tercet-build/unmounted-inputs.md) | An action waited for two minutes for an input on an unmounted shard |
| [unmounted-shard](bugs/tercet-build/unmounted-shard.md) | A shard whose disk was unmounted denied its blobs, and confirmed new ones that vanished |
| [unreadable-blob](bugs/tercet-build/unreadable-blob.md) | A blob that the disk could not read stayed present |
| [unstarted-command](bugs/tercet-build/unstarted-command.md) | Workers that were briefly short of descriptors failed healthy actions |
| [unwritten-map](bugs/tercet-build/unwritten-map.md) | Confirmed blobs were missing after shards had joined a full cluster |
| [upgrade-lists](bugs/tercet-build/upgrade-lists.md) | A deleted or stale URI file lost blobs during an upgrade from 0.3.0 |
| [wide-jobs](bugs/tercet-build/wide-jobs.md) | Actions with many inputs failed instead of waiting |
| [worker-disk-in-upload](bugs/tercet-build/worker-disk-in-upload.md) | A worker that lost its disk during an upload blamed the shards |
| [write-at-committed-size](bugs/tercet-build/write-at-committed-size.md) | A resumed upload failed if another client had completed its blob |

### timeouts

| Entry | Symptom |
|---|---|
| [command-slow-pipe](bugs/timeouts/command-slow-pipe.md) | `tercet call \| reader` timed out while the reader made progress |
| [command-small-timeouts](bugs/timeouts/command-small-timeouts.md) | `--then` timed out beside a flowing upload, `--recipient` printed an expired certificate, and `ping` failed for a live host |
| [delayed-lazy-gift](bugs/timeouts/delayed-lazy-gift.md) | A delayed lazy gift expired, and a pipelined one was not lazy |
| [detached-behind-upload](bugs/timeouts/detached-behind-upload.md) | A detached call was discarded while the call ahead was within its deadline |
| [detached-call-behind-reported-progress](bugs/timeouts/detached-call-behind-reported-progress.md) | A detached call is lost behind a handler that reports progress |
| [detached-call-starts-cancelled](bugs/timeouts/detached-call-starts-cancelled.md) | A detached call started with a cancelled `Context` |
| [early-deadline](bugs/timeouts/early-deadline.md) | A handler saw an earlier deadline than its caller set |
| [early-expiry](bugs/timeouts/early-expiry.md) | A host expired calls up to 270 ms before their deadlines |
| [expired-call-on-tcp](bugs/timeouts/expired-call-on-tcp.md) | Without UDP, a paused host started expired calls |
| [expired-large-call](bugs/timeouts/expired-large-call.md) | A paused host started a large call after its deadline |
| [expired-stream-call](bugs/timeouts/expired-stream-call.md) | A call with a stream started long after its timeout |
| [expired-unsent-call](bugs/timeouts/expired-unsent-call.md) | A call that expired unsent before a gift ran late |
| [ignored-progress](bugs/timeouts/ignored-progress.md) | Calls timed out although their handlers reported progress |
| [joined-relay](bugs/timeouts/joined-relay.md) | A Python relay of two streams timed out while its reader made progress |
| [late-nested-stream](bugs/timeouts/late-nested-stream.md) | The stream of a late nested call keeps a short timeout |
| [lazy-gift-of-slow-promise](bugs/timeouts/lazy-gift-of-slow-promise.md) | The unused lazy gift of a promise fails if the promise takes over 10 s (open) |
| [many-streams](bugs/timeouts/many-streams.md) | Streams timed out while they waited for each other on a slow link |
| [nested-deadline](bugs/timeouts/nested-deadline.md) | A nested call kept its old deadline |
| [ok-with-failed-pipeline](bugs/timeouts/ok-with-failed-pipeline.md) | A call returned `Ok` although its pipeline had failed |
| [paced-relay](bugs/timeouts/paced-relay.md) | A relay that produced slowly timed out upstream |
| [partial-result-at-deadline](bugs/timeouts/partial-result-at-deadline.md) | A handler that stops at its deadline can return its partial result as `Ok` |
| [phase-of-session-limit](bugs/timeouts/phase-of-session-limit.md) | A wait for a session's limit was reported as `queue` or `handler` |
| [pipeline-of-waiting-call](bugs/timeouts/pipeline-of-waiting-call.md) | Detached calls on a pipelined reference were discarded while its call still waited |
| [queued-in-partition](bugs/timeouts/queued-in-partition.md) | A partition of 25 s failed queued downloads |
| [reader-that-blocks-its-thread](bugs/timeouts/reader-that-blocks-its-thread.md) | A stream timed out while its reader blocked between messages |
| [relayed-messages](bugs/timeouts/relayed-messages.md) | A relayed stream timed out upstream while its final reader made progress |
| [replaced-download](bugs/timeouts/replaced-download.md) | A queued download timed out if it directly replaced another one |
| [skipped-call-of-slow-clock](bugs/timeouts/skipped-call-of-slow-clock.md) | A paused host dropped a call before its deadline, and ran the next |
| [stall-bound-in-one-way-partition](bugs/timeouts/stall-bound-in-one-way-partition.md) | The simulator reported a late timeout in a one-way partition |
| [suspended-timeout](bugs/timeouts/suspended-timeout.md) | A call outlasted its timeout while another transfer of its session was queued |
| [timeout-behind-parked-upload](bugs/timeouts/timeout-behind-parked-upload.md) | An unsent transfer never timed out behind a parked upload |
| [timeout-despite-progress](bugs/timeouts/timeout-despite-progress.md) | `--timeout` ended a call that made progress |
| [unsent-detached-upload](bugs/timeouts/unsent-detached-upload.md) | A detached upload lost its stream before its handler started |
| [uploads-at-paused-host](bugs/timeouts/uploads-at-paused-host.md) | A host that resumed from a pause timed out the detached uploads of healthy callers |

### transfer-scheduler

| Entry | Symptom |
|---|---|
| [class-backlog](bugs/transfer-scheduler/class-backlog.md) | An interactive upload lost its share while it had credit |
| [false-fallback](bugs/transfer-scheduler/false-fallback.md) | A stampede sometimes overflowed its link's queue (K352) |
| [foreign-loss](bugs/transfer-scheduler/foreign-loss.md) | Transfers got a few percent of a link that other flows overflowed |
| [held-chunks](bugs/transfer-scheduler/held-chunks.md) | After one short transfer, most waiting downloads held a chunk |
| [light-class-grant](bugs/transfer-scheduler/light-class-grant.md) | A paced grant of a light class lasted minutes |
| [near-peer](bugs/transfer-scheduler/near-peer.md) | One nearby peer failed 84% of the handoffs of distant peers |
| [new-node](bugs/transfer-scheduler/new-node.md) | A new node served the sessions with the lowest keys |
| [oldest-flow](bugs/transfer-scheduler/oldest-flow.md) | A series of short transfers kept the share of the oldest one |
| [one-way-uploaders](bugs/transfer-scheduler/one-way-uploaders.md) | Peers that received nothing took the transfer grants of healthy ones |
| [quiet-pipe](bugs/transfer-scheduler/quiet-pipe.md) | One idle pipe stopped every other stream of its session |
| [rate-without-answers](bugs/transfer-scheduler/rate-without-answers.md) | Peers that stopped during their transfers sank the node's rate |
| [remote-bottleneck](bugs/transfer-scheduler/remote-bottleneck.md) | Many peers behind one slow or lossy path delay the transfers of the others (open) |
| [reordering](bugs/transfer-scheduler/reordering.md) | Reordering without loss failed 97% of the handoffs behind large calls |
| [short-pauses](bugs/transfer-scheduler/short-pauses.md) | Pauses, varying delay or foreign loss held the transfer rate down until gifts timed out |
| [slow-peers](bugs/transfer-scheduler/slow-peers.md) | Slow peers delayed the first transfer of a fast one |
| [slow-session](bugs/transfer-scheduler/slow-session.md) | Gifts behind large calls timed out on a slow, distant link (partly open) |
| [stale-deferrals](bugs/transfer-scheduler/stale-deferrals.md) | After a stampede, a method served 48 calls a second beside an idle link |
| [standing-queue](bugs/transfer-scheduler/standing-queue.md) | Stampedes delayed a light client, or overflowed a short queue |
| [starved-by-messages](bugs/transfer-scheduler/starved-by-messages.md) | Pipelined calls starved a stream of their session |
| [starved-stream](bugs/transfer-scheduler/starved-stream.md) | Large results starved the streams of their session |
| [two-way-stampede](bugs/transfer-scheduler/two-way-stampede.md) | A stampede in both directions can leave the link idle too often (open) |
| [varying-delay-rate](bugs/transfer-scheduler/varying-delay-rate.md) | On a link whose delay varies, outgoing transfers got less than before |
