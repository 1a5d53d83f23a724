# Overload

**Conclusion.** A call is refused when it would start, and only heavy callers have a queue. They then refuse their own
excess. A host with a lagging socket discards old first messages.

## Problem

At 2 to 10 times its capacity, a one-core host had a goodput of 0%: it ran every call, each after its caller had given up. A
light client waited 2 s.

## Design

The endpoint serves sessions round-robin by time, so only heavy callers have a queue. The driver refuses a call when it would
start, not when it arrives, so that a session's refusals share a packet with its next result.

CoDel's rule, a standing delay, was rejected without a trial: a batch of 10,000 calls and a deep pipeline both have one, and
both must complete. The detector instead requires that the queue keeps growing.

One overloaded host with 200 µs of work a call, single runs except the last row:

| Change, cumulative | Load | Goodput | Recovery |
|---|---|---|---|
| Refuse near the deadline, and after 400 ms once the queue has grown for 2 s | 2x; 10x | 100%; 92% | 0.4 s |
| The same | 10x, 30 s timeouts | 92% | Over 30 s |
| Also refuse calls whose deadline is not known yet | 10x, 30 s timeouts | 99% | 0.5 s |
| The same | 5x, 2,000 clients | 33% and 46% | 0.6 s |
| A refused caller batches its calls for up to 400 ms, not 50; an emptied session stays new | 5x, 2,000 clients | 65% | 0.8 s |
| With an onset only after a wait of 2 s or half of the timeout | 2x | 99% | 0.9 s |
| Onset at once if a growing queue misses deadlines; three runs | 2x; 5x; 10x | 106% (100–108); 100% (100–101); 97% (95–104) | 0.4 to 0.5 s |

Goodput can exceed 100% because the calibration has one call in flight for each client, and the machine's speed drifts. The
light client's p99 is 1.6 to 1.7 ms.

## Wrong guesses

- Ending the overload when arrivals stop left 400 ms of arrivals, at 10x four seconds of work. It now ends when an interval
  has no refusal.
- Two seconds of growth seemed enough evidence. A shard on a starved machine then refused calls that had waited 0.8 s of 15.
- A refusal seemed to need no more than a failure frame. With refusals, the random fault test found gifts that ran behind a
  call with an unknown outcome. A refusal is now a dropped call, which fails those gifts.
- The kernel's timestamp is no safe base for a call's deadline. It is wall-clock time, and a datagram that fills a gap releases
  calls that arrived later.

## Many slow callers

With thousands of slow callers each call has its own datagram and acknowledgement, which took half of the host's time before
callers batched. With 1,000 and 2,000 clients, the light client's p99 was 11 to 105 ms. The backoff below has replaced the batching.

## A whole machine past the knee

`workloads/fleet/overload.toml` with 642 processes on four cores, 16,000 calls/s, and steps of up to 16 times that for 35 s. The
target was that failures stop within 3 s of the load falling. These first attempts missed it.

| Variant | Goodput, thousand calls/s | Failed calls from 13 s after the fall | Runs |
|---|---|---|---|
| aea54ba | 31.0 | 47% | 1 |
| Plain sockets | | 35%, and every job | 1 |
| The harness alone, which takes 1.4 of the cores on average | | None | 1 |
| Before the following changes | 26.1 (25.9–26.8) | 49% (45–49) | 3 |
| A refused caller refuses the awaited calls that it has held (0127f2a) | 28.4 (26.7–29.8) | 39% (37–44) | 3 |
| The same on another machine | 25.6 (25.2–26.5) | 50% (48–57) | 3 |
| There, a socket that never drains also counts as overload | 24.5 (23.7–27.9) | 55% (48–58) | 3 |
| There, hosts refuse any call that has waited 400 ms | 21.2 | 56% | 1 |
| A refused caller refuses new calls synchronously, with the socket rule | 32.5 | 22% | 1 |

No variant was kept. Refusing held calls was removed in 709b012: one call that missed its own short deadline made a healthy
caller refuse its others. Synchronous refusals would also hit detached and dropped calls, and break their references.

The workers take three of the four cores, and their timers are up to 17 s late. When all 600 are runnable, a scheduler or a hot
shard gets 1% of a core, so a host can neither serve nor refuse. The schedulers' late assignments then start jobs whose calls
were drawn for the highest step, so the offered load does not fall when the step ends.

## Callers back off

A timeline by the second showed four causes that totals had hidden.

1. A refusal costs a host as much as a cheap call. After an `Overloaded` refusal, a session now earns 1.25 tokens for each result,
   and refuses a call that has waited 100 ms for one. It never refuses one that is detached, cancelled, has streams or precedes a gift. A
   refusal near the call's own deadline starts no backoff. The `Skip` frame for a refused call waits until a call or gift needs it.
2. The hottest shard ran 4 to 63 calls a second, where it had run 7,264: it read for 100 ms and ran calls for 0.5 ms. Calls now get as long as the reads.
3. The queue is then in the socket and at the callers, so the detector saw no growth. A socket that stays undrained for 2 s is an overload.
4. The grid offered the overload's work long after its end. It now scores such work as failed once it is 2 s late.

These runs are shorter: 8, 6 and 8 s at 4, 8 and 16 times the calls, and 18 s after them. Compilers took up to half of the four cores, so
only the two rows that alternated are comparable in goodput.

| Change, cumulative | Goodput, thousand calls/s | Median time to a failure, s | Failed calls from 3 s after the fall | `recovery_s` | Runs |
|---|---|---|---|---|---|
| aea54ba with its own grid, alternating with the last row | 34.6 (31.2–36.1) | 9.2 | 55% (50–56) | Over 8 | 3 |
| Before | 40.4 (36.7–44.3) | 9.4 | 45% (38–55) | Over 8 | 3 |
| 1 and 4, the driver of [late-timeouts](../handoffs/late-timeouts.md), and inherited quanta | 35.2 | 2.1 | 8.6% | 3.7 | 1 |
| 2 | 57.0 | 6.0 | 10.6% | 7.0 | 1 |
| 3 | 41.2 (38.8–57.5) | 2.1 | 7.2% (5.7–7.3) | 3.2 (3.2–4.3) | 3 |

The gains of 1 and 4 were not separated. In the last row no job failed that was due over 3 s after the fall, against 11 to 15% for aea54ba. The last
call that failed on a working reference was due 5.1 s (3.6–5.3) after it. One run of the full length had 2.8 s, a `recovery_s` of 2.9, and
30 to 38 thousand calls/s from the second 5 s of the overload until its end.

With 200 µs of work a call, one run each before changes 2 and 3: goodput was 102% at 2x, 100% at 10x, and 71% at 5x with 2,000 clients.
The light client's p99 in that last run was 393 ms.

### Wrong guesses

- Gifts timed out behind their scheduler's calls, so its share of the host seemed too small. A busy session then inherited a quantum from each
  gift that waited for it. The grid showed no gain from that, because the cause was 2. It is removed: the independent check found that with 2 ms
  handlers a giver got 65 calls a round, and a light client was refused.
- A cancelled call seemed as refusable as any other. The simulator found that its caller never learns of the refusal.
- Deferred `Decide` frames relied on a later call, which a throttled session may never send. They now leave after a timer.

## A caller that backs off appeared to be idle

The 393 ms were a regression. A caller that backs off keeps its backlog, so its session is empty at the host and entered the run queue as
new, with the light client's priority. The host now queues it as busy until the backoff that its last refusal started has ended.

`stress overload work_us=200` on four shared cores at a raised priority. Each pair of rows is three alternating runs, and six at 2x with 2,000 clients.

| Load; clients | Build | Goodput, % | Light client's p50, ms | Its p99, ms |
|---|---|---|---|---|
| 5x; 2,000 | aea54ba | 87 (82–93) | 1.4 (1.4–1.5) | 77 (66–382) |
| | Before | 71 (67–73) | 16 (16–25) | 251 (242–272) |
| 5x; 2,000 | aea54ba | 81 (77–88) | 1.6 (1.5–1.6) | 99 (73–230) |
| | After | 92 (89–95) | 1.5 (1.4–1.5) | 254 (84–361) |
| The same for 18 s, not 6 | aea54ba | 78 (74–88) | 1.6 (1.5–1.6) | 8.2 (5.7–8.7) |
| | After | 93 (84–94) | 1.4 (1.4–1.6) | 8.1 (5.4–19) |
| 2x; 2,000 | aea54ba | 94 (88–98) | 6.5 (1.8–16) | 294 (264–384) |
| | After | 90 (84–94) | 1.4 (1.4–1.6) | 234 (180–422) |
| 10x; 1,000 | aea54ba | 82 (75–95) | 1.5 (1.5–1.6) | 12 (8.8–16) |
| | After | 95 (95–105) | 1.4 | 10 (9.9–31) |
| 2x; 100 | aea54ba | 100 (97–102) | 1.3 (1.3–1.4) | 3.8 (2.9–6.2) |
| | After | 98 (97–100) | 1.3 | 4.8 (4.5–7.6) |
| 10x; 100 | aea54ba | 90 (84–96) | 1.3 (1.2–1.3) | 4.3 (3.5–5.4) |
| | After | 94 (94–98) | 1.2 (1.2–1.3) | 3.9 (3.3–4.8) |
| The same with 30 s timeouts | aea54ba | 88 (86–96) | 1.3 | 4.7 (3.2–6.7) |
| | After | 95 (91–108) | 1.4 (1.3–1.4) | 5.0 (3.7–8.4) |

In 6 s the light client makes about 100 calls, so two slow ones decide its p99. The median and the goodput showed the regression.

## `StalledGift` on a machine that is too small

`leak.toml` on two cores, with 400 workers, 20 shards, 2 schedulers, 7,500 calls/s, 40,000 handoffs a minute and 40 artifacts/s for 60 s, reported 8 to 217
stalled gifts in four runs before that change, and 0 to 263 in five after it. One run with 2,500 calls/s, 20,000 handoffs and 25 artifacts/s reported none.
In four more runs each, simultaneous and with the cores swapped, it was 143 (76–161) before and 138 (90–207) after, and 89% (87–93) and 91% (87–95) of handoffs succeeded.

We suspected that the gifts waited for their givers. The histories of two runs, with 336 such gifts, refute that:

- Every earlier call of the giver had started or ended at most 0.1 s after the confirmation.
- The 301 whose host a call identifies were on two shards. The fastest call of any caller took 3.0 s (0.3–4.7) to start there at that time.
- For all but one of those, no later call of the recipient started on that host during the 5 s, through any reference.

So the reports are true, and show an overloaded host that the workload does not declare. Both runs were also void for their lateness. The checker is unchanged.

## A starved host

A timeline of the hottest shard in that workload confirmed the socket as the queue. The shard got 23 ms of CPU a second in five iterations, and its
datagrams were up to 8 s old. Reads took 7 ms, sends 10, handshakes 3 and calls 2. Three things kept it there:

1. A third of its datagrams were first messages and their copies. The endpoint serves calls before handshakes, but the socket does not.
2. Every call had waited over 400 ms, so nearly all were refused: it ran 15 a second instead of 800. The datagram's cost is already paid by then, and a refusal
   of a call that was sent before its first poll stops that queue for another pass through the socket.
3. One preemption used up the calls' time slice.

A host that has not drained its socket now discards first messages that are over 400 ms old. It refuses only one call in 16, which starts the
caller's backoff.

a06b9df also gave calls twice the duration of a preceding stall, up to 300 ms. The independent check then found slices of 300 ms on an overloaded host,
and a light client that was refused, so 20d232d removed that. **The next table includes it, and was not measured again.**

Each cell is three runs beside compilers. Those of `leak.toml` were simultaneous, and those of `overload.toml` alternated. The later build also has 25 minutes of
other changes.

| | Before | After |
|---|---|---|
| `leak.toml` on two cores: stalled gifts | 122 (87–259) | 39 (38–47) |
| Successful calls, % | 74 (72–87) | 87 (85–94) |
| Successful handoffs, % | 82 (78–94) | 96 (93–97) |
| `overload.toml` on four cores: goodput at 16x, thousand calls/s | 45 (44–58) | 73 (56–81) |
| `recovery_s` | 3.6 (2.7–5.3) | 3.9 (3.6–4.0) |
| Failed calls after the fall, % | 10.7 (10.4–12.5) | 12.1 (10.9–13.3) |

The machine's speed varied so much that only simultaneous runs are comparable. Each row is one such pair of `leak.toml`.

| Change | Stalled gifts without | With | Kept |
|---|---|---|---|
| Discard old first messages | 200 | 18 | Yes |
| One refusal a batch, more time for calls, and reads of up to 300 ms | 77 | 16 | Only the first, as above |
| Read for up to 1 s, and send everything | 202 | 215 | No: an iteration took a second, and so did each handler that waits |
| Discard every datagram that is over 1 s old, with long reads and no early refusals | 188 | 50 | No: no better than for first messages alone (18 and 21), and 8% of handoffs failed instead of 1% |
| Callers take a late answer as a round trip, and space their pings by it | 91 | 77 | No |

Counting late iterations as a lagging socket made a test's healthy host refuse calls on a busy machine.

## The light client at the onset

With 2,000 clients at 5x, the light client makes about 100 calls, so its p99 is the second slowest. Six runs of one build gave 58 to 395 ms, which spans
the 254 and 99 ms above. Its slowest call took 430 to 680 ms: at the onset every session is new, and it waits for a call of each.

2baadc5 demoted a new session that had waited 10 ms and had further calls. The slowest call then took 117 ms (107–144), but goodput was 79% (68–94) instead of 93% and 105%
without that rule. Demoted sessions probably waited until their deadlines and got no refusal: unknown outcomes rose from 1,500 to 42,000. 2e3f049 removed it.

## Open

- `StalledGift` remains. A shard with 2% of a core cannot read even its established sessions' datagrams, of which 40% are
  pings and acknowledgements. Its socket then holds 2 to 3 s, and in one run it accepted almost no session for 36 s.
- Recovery still takes over 3 s. The grid starts an overload's work up to 2 s after its end, and the workers then hold some 200,000 or more calls that are
  sent but not expired. A caller backs off only after a refusal, which a lagging host sends seconds late. The fleet has not run this design.
- A light client waits up to 0.7 s at the onset of an overload by 2,000 clients.
- All but 0.3 points of the remaining 7% are calls on references whose handoffs failed during the overload. That error is permanent, and the grid's
  jobs keep calling.
- Calls behind an unconfirmed handoff, and to a host too starved to answer, still fail only after 10 to 15 s.
- A host can refuse a giver's call before the recipient has redeemed the gift behind it, which fails the gift. The giver knows of the gift, and could
  mark the call.
