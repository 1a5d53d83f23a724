A concurrent method at first released its queue when Python received it, so it could not be refused for its deadline. With a

**Conclusion.** A Python call is checked when it gets its thread or event loop, and holds its queue until then.
blocked event loop it started late, and a later `def` method could overtake it (`[3, 5, 4]` in the test). It now holds the queue
until its check, as a Rust handler does until its first poll (`DynamicObject::DEFERS_START`). That at first cost a
round trip between threads and an iteration of the event loop for each call. Refusing without holding the queue was rejected:
later calls would already have started behind one whose caller may have detached it.

The queue was still released before the interceptors, which can refuse a call too. It is now released after them.

A detached call and one that a gift waits for still start after their deadline, as in Rust, because later calls rely on them. A
revocation refuses every kind.

Two changes removed most of that cost, and each call is still checked just before it starts:

- **Dispatch on Python's thread.** `Context::unblock_queue` dispatches one ready call when it is called outside the runtime.
- **Spare tasks.** A task that is created during an iteration of the event loop runs only in the next one. The dispatcher therefore
  creates tasks in advance, and each takes one event when it runs. Their number is twice the previous iteration's demand, and at
  most 32, so a single call in flight creates none.

Echoes a second with 64 in flight on one reference, as the median and range of five alternating runs on six cores of a busy machine:

| | Cores mostly idle | Cores shared with a simulation |
|---|---|---|
| No start check (aea54ba) | 40,600 (26,300–43,200) | 14,300 (12,100–16,800) |
| Holding the queue | 25,900 (24,300–34,500) | 4,600 (4,000–9,600) |
| Only dispatch on Python's thread | 33,600 (19,500–44,400) | 11,300 (11,100–13,800) |
| Only spare tasks (prototype) | 28,700 (13,700–33,300) | 5,600 (4,400–7,400) |
| Both | 39,600 (31,900–41,600) | 11,400 (10,100–16,300) |

The third row includes a non-blocking read of the event queue, which the spare tasks replaced. The figures depend on the other load:
`compare.py` gave medians of 13,500 and 17,800 while other processes used its cores, and then the 38,600 in `docs/python.md`.
