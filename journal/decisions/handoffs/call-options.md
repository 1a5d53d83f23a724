# Deadlines, interceptors and reconnection

**Conclusion.** A call is queued before its options are set, which the protocol must tolerate.

## A timeout that is set after the call

A method queues its call at once, so in `reference.method().timeout(600 s)` a driver on another thread can send it with
the default timeout. Counts are for a million calls from 16 tasks on four threads, in three runs each.

| Design | Handlers that saw 30 s | That saw no deadline |
|---|---|---|
| Before | 173 to 207 | 0 |
| The call is marked provisional until its first poll, and then has no deadline | 0 | 809 to 936 |
| It is also held until then, for at most 2 ms | 0 | 0 |

The mark alone is correct, but code that passes deadlines on by hand falls back to 30 s without one. The hold alone fails
whenever the thread is descheduled. Sending at the first poll was rejected, because programs rely on unpolled calls
running. The hold applies only to methods with a `Context`, and ends as soon as the thread makes or awaits another call. A
lone call took 122 µs with it and 121 µs without.

## Nested calls

A task-local `context.scope(future)` would cover all references in one line. But `context.scope(shard.get())` makes the
call before the scope begins, and silently does nothing. `with_context` has no such case, and works from Python.

## Interceptors

A `tower` layer can delay, reorder or repeat a call, and `detach` needs its refusal synchronously. Interceptors are
therefore four synchronous hooks.

## Interface check

Comparing trait names forbids renaming, and comparing method sets forbids rolling upgrades. `connect` fails only if no
method is in common, when no call could succeed. The names travel in the lookup's confirmation: a `$describe` call would
cost a round trip, and fail under a grant.

## Waiting for capacity

Every change woke all `writable()` waiters. They now queue on a mutex, and only the first watches the reference. 20,000
waiters took 15.0 s (one run), and now 1.3 s (1.0 to 1.4).

## Reconnection

One attempt at a time would wait out `handoff_timeout` on a silent address, and short attempts never reach a slow host. The
oldest attempt therefore runs to its end beside one that is replaced. The table has the time from a new process listening
until a call on it returned, with a call every 20 ms, in seven restarts each.

| Old process | New address | Back after 0.1 s, ms | Back after 4 s, ms |
|---|---|---|---|
| Killed | No | 35 (21 to 54) | 242 (7 to 273) |
| Killed | Yes | 31 (18 to 38) | 369 (208 to 523) |
| Silent | Yes | 2,401 (2,393 to 2,412) | 137 (12 to 523) |

The slow case waits until the old host is suspect, 2.5 s after it fell silent.
