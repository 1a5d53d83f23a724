# Journal

One file for each design decision, with the options that lost. Figures are those of the entry's time;
[docs/performance.md](../docs/performance.md) has the current ones. Each `bug-*.md` describes one bug: its symptom, cause,
fix and test.

## Handoffs and order

| Entry | Conclusion |
|---|---|
| [deposit-free-certificates](deposit-free-certificates.md) | A gift is a MAC under the giver's session key, and costs the host nothing until it is redeemed. |
| [ordering](ordering.md) | A fence in the certificate and a queue for each gift replace embargoes. |
| [closed-ports](closed-ports.md) | A closed port makes a peer suspect and ends waiting calls, but no confirmed reference. |
| [replayed-first-messages](replayed-first-messages.md) | A session replaces another, or a ticket, only once its initiator has answered. |
| [wormhole](wormhole.md) | A certificate carries up to 1,024 bytes of the giver's earlier calls. |
| [definite-handoffs](definite-handoffs.md) | A start window makes a handoff's error definite without a round trip. |
| [dropped-calls](dropped-calls.md) | Expired calls are dropped, and a gift behind a drop that its giver did not know of fails. |
| [call-options](call-options.md) | A call is queued before its options are set, which the protocol must tolerate. |
| [skip-decisions](skip-decisions.md) | A refusal stops its queue until the holder decides. This replaced the hold and the provisional mark. |
| [waivers](waivers.md) | The holder tells the host which calls later gifts do not require, so a fence is a position and one bit. |
| [call-heuristics](call-heuristics.md) | Three of thirteen heuristics of calls and gifts earned nothing. |
| [lying-givers](lying-givers.md) | Only a callee's proof lets a recipient send a call again. |
| [late-timeouts](late-timeouts.md) | A timeout that the program sets is a fixed deadline. A starved driver bounds its reads by time, and waits for one slow pass. |
| [inherent-limits](inherent-limits.md) | Snapshots, a suspect caller's results, leaked URIs and idle holders have limits that no fix removes. |
| [drain](drain.md) | Givers report checkpoints of count and expiry, so a drain waits only for valid certificates. |

## Sessions and transport

| Entry | Conclusion |
|---|---|
| [transport-and-handshake](transport-and-handshake.md) | A session owns no socket, and its first message carries calls. |
| [tcp-or-datagrams](tcp-or-datagrams.md) | Datagrams with TCP beat TCP alone by 3x to 24x in the tail under loss. |
| [session-cost](session-cost.md) | Tickets spare a returning peer the public-key work. |
| [first-contact](first-contact.md) | Deferring the ephemeral agreement gained less than 2x and was removed; the steps that lose nothing gained at most 6%. |
| [handshake-batches](handshake-batches.md) | On virtual machines X25519 is a seventh of a first contact, so batches of 32 gain more than cheaper cryptography. |
| [session-ownership](session-ownership.md) | Each session owns its tables, so that limits and threads can follow peers. |
| [one-reference](one-reference.md) | A reference is one record with its calls and import; queued releases had nearly doubled the memory of hosted objects. |
| [one-session](one-session.md) | A session is one value with its link and one timer; fewer look-ups simplify it, but save no time. |
| [first-contact-under-loss](first-contact-under-loss.md) | A new session must recover from loss as fast as an established one. |
| [stampede-collapse](stampede-collapse.md) | A fallback to TCP overloads a busy host; certificates carry its expected delay. |
| [datagrams-of-a-session](datagrams-of-a-session.md) | Each datagram costs a wake-up, so a session's life needs few of them. |
| [silence](silence.md) | A silent session probes over TCP from a budget that both ends' sizes limit, and moves only if TCP alone answers. |
| [partition-recovery](partition-recovery.md) | Slow recovery came from `Reconnecting`, which now starts no handshake beside one that is unanswered. |
| [nat-mappings](nat-mappings.md) | A recipient reaches a host behind NAT with a new session through the mapping of an existing one. |
| [smaller-link](smaller-link.md) | A session owns its handshake, and an idle link takes 640 bytes; spare keys earn their place. |
| [link-heuristics](link-heuristics.md) | Of 33 mechanisms of the link that were switched off, three earned nothing and are removed. |
| [deferred-acks](deferred-acks.md) | A sparse call takes two datagrams. |
| [wake-ups](wake-ups.md) | Prompt acknowledgements. Replaced by deferred-acks. |
| [repair-order](repair-order.md) | A repair precedes new bytes. |
| [sockets-and-names](sockets-and-names.md) | A dynamic platform trait has no measurable cost. |
| [secrets](secrets.md) | Secrets come from no generator in the process. |
| [review-of-the-introduced-handshake](review-of-the-introduced-handshake.md) | A model's review: the construction holds, but its time bounds, documented losses and tests need corrections. |

## Streams and memory

| Entry | Conclusion |
|---|---|
| [stream-credit](stream-credit.md) | Real bytes are charged, not reservations. |
| [transfer-scheduler](transfer-scheduler.md) | A node paces its own link, and finishes the shortest transfer first. |
| [foreign-delay](foreign-delay.md) | A drain measures the delay that others cause, and transfers keep their own queue above it. |
| [connection-slots](connection-slots.md) | The responder grants connections explicitly, so a peer can tell a queue from a dead host. Its queues are replaced by admitted-transfers. |
| [admitted-transfers](admitted-transfers.md) | Bulk data without a free slot continues in datagrams. |
| [stampede-transfers](stampede-transfers.md) | On a fast link, a short transfer costs its datagrams. It assumes the size of other links, and skips slow start. |
| [payload-priority](payload-priority.md) | A payload precedes streams in the scheduler and on its connection. |
| [pool-fairness](pool-fairness.md) | Waiting in the kernel's accept queue. Replaced by connection-slots. |
| [streamed-byte](streamed-byte.md) | The floor of a byte is one cipher pass and one copy through the kernel. |
| [reply-memory](reply-memory.md) | A handler is not polled while its session's replies exceed their limit. |

## CPU and scheduling

| Entry | Conclusion |
|---|---|
| [service-order](service-order.md) | One fixed order of work replaces the driver's time slices and weights. |
| [admission-and-idle-sessions](admission-and-idle-sessions.md) | Established peers are served before a stampede's handshakes. |
| [overload](overload.md) | A call is refused when it would start, and only heavy callers have a queue. They then refuse their own excess. A host with a lagging socket discards old first messages. |
| [teardown](teardown.md) | Timers and releases run in steps of 64, and the driver reads its socket after each. |
| [session-heuristics](session-heuristics.md) | Three heuristics were removed, eight got a test, and three are undecided. |
| [blocked-handlers](blocked-handlers.md) | A watchdog replaces a driver that user code blocks. |
| [handler-scheduling](handler-scheduling.md) | Handlers on the driver's task. Replaced by blocked-handlers and service-order. |
| [multi-core-host](multi-core-host.md) | One endpoint for all cores. Replaced by the partitions of session-ownership. |
| [offload](offload.md) | Bursts of handshakes run on other threads. |
| [wide-messages](wide-messages.md) | Offload threads never take the partition's lock, and a wide message leaves in one flight. The worker's CPU is the rest. |
| [driver-heuristics](driver-heuristics.md) | Prefetching earned 2% and is gone; polling, extra reads and timer rearming earn their place. |
| [wide-jobs](wide-jobs.md) | The grid split wide jobs itself. Removed in grid-without-polling, because that is the library's job. |
| [spinning](spinning.md) | The driver polls only between close packets. |
| [slowest-jobs](slowest-jobs.md) | A wide job is bound by its worker's main thread. No arrangement of threads gains a tenth more. |
| [cold-wake-ups](cold-wake-ups.md) | At peak, a wake-up less and denser code each save 2%; fewer locks and clock readings save nothing. |
| [call-cost](call-cost.md) | The profile of a small call is flat, so gains come from many small changes. |

## Payloads, Python and the build cluster

| Entry | Conclusion |
|---|---|
| [payload-encoding](payload-encoding.md) | References and streams are indexes into tables beside the payload. |
| [payload-codec](payload-codec.md) | `rmp-serde` changed some values, so the codec is our own. |
| [api-size](api-size.md) | The API layer lost 370 lines of forwarding. The crates that could replace more of it lose features. |
| [python-bindings](python-bindings.md) | A call takes its position when it is made, so it is no coroutine. |
| [python-threads](python-threads.md) | The package's runtime has one thread. |
| [python-start-check](python-start-check.md) | A Python call is checked when it gets its thread or event loop, and holds its queue until then. |
| [message-streams](message-streams.md) | Messages are frames on a byte stream. They move about 1.3 times as fast as in tonic, and 1.7 times without field names. |
| [slow-peers](slow-peers.md) | Sessions keep moving averages, and a fleet view takes the median of the observers. |
| [real-build](real-build.md) | Bazel drives the main job, as a check on generated load. |
| [blob-placement](blob-placement.md) | Blobs are placed by digest, and clients index those that are elsewhere. |

## Testing and measuring

| Entry | Conclusion |
|---|---|
| [simulation](simulation.md) | The simulator drives the production state machine, with real cryptography. |
| [cluster-simulation](cluster-simulation.md) | Whole nodes run on one runtime with paused time. |
| [history-checking](history-checking.md) | Every call is checked, from summaries of logs that survive a kill. |
| [independent-check](independent-check.md) | A second program and checker test the promises without their authors' assumptions. |
| [fault-workloads](fault-workloads.md) | Open-loop load follows from the seed, and continues while nodes die. |
| [grid-launcher](grid-launcher.md) | One plan, and no coordinator. |
| [grid-scoring](grid-scoring.md) | Start and end records in a mapped log are scored after the run. |
| [grid-without-polling](grid-without-polling.md) | The grid uses default settings and the library's failure detection. |
| [replicas-in-the-grid](replicas-in-the-grid.md) | The seed chooses every host, so the grid has no use for a `ReplicaSet`. |
| [bottleneck-links](bottleneck-links.md) | The grid, the simulator and the benchmark emulate a tail-drop queue, which loopback lacks. |
| [grpc-baseline](grpc-baseline.md) | All systems run under one harness. |
| [job-roofline](job-roofline.md) | A job needs one and a half round trips and four wake-ups. |
| [shared-cores](shared-cores.md) | A call costs several times more when thousands of processes share the cores. |
| [baseline](baseline.md), [figures-of-version-2](figures-of-version-2.md), [cost-of-the-new-core](cost-of-the-new-core.md) | Figures of earlier versions on one machine. |
| [cost-of-version-4](cost-of-version-4.md) | On one machine, the job p99 fell by 17% at peak and 43% for wide jobs. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | On one machine, release 0.3.0 takes about 7% more CPU time than 0.2.0, within the noise of single runs. |
| [fleet](fleet.md), [fleet-of-version-3](fleet-of-version-3.md), [fleet-of-version-4](fleet-of-version-4.md) | A fleet shows extra round trips and full links, which loopback hides. |
