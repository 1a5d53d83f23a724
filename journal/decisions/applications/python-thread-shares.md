# How Python's handler threads are shared

**Conclusion.** Each active traffic class has a share of the threads, by weight and rounded up, and exceeds it only while no other class waits
below its own. Virtual time only orders the classes that are below their shares, which divides a pool of a few threads. Each class has its own
queue of callers, so an admission skips only callers that have a thread.

| Option | Result |
|---|---|
| Virtual time, charged at a method's end (0.4.0) | A class takes every thread before its first long method is charged. |
| Virtual time, charged continuously | Not built. The mean is right, but a class that is behind still takes all threads for a method's length. |
| Shares alone | Not built. Two classes in a pool of two threads would get one each. |
| A caller's limit relative to its own class | Not built. Two callers could then hold all threads. |
| An additional thread for every method that runs for 1 s | Not built. The additional methods are long too, so the pool would grow to a thread for each caller, whatever the weights. |

A caller's limit depends on the free threads, so a class with few callers reaches its share only if the others leave some threads free. A class
that is above its share still admits callers without a thread, until as many of its callers have one as its share allows.

## What remains

- **K37.** `max_handler_threads` is the number of methods that may run at once, on which a program can rely for a resource that is not thread-safe. A
  thread for one more caller would break that.
- **K38.** A nested call looks like any further call of its caller, and waits behind those. Telling them apart needs a token that the callback's
  handler passes on, in every language.
