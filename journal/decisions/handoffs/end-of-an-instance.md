# When the work of an object has ended

**Conclusion.** Only the return of a handler or a loader ends its work. The node never drops the future of a load or of a persistent handler. If a
runtime does, the key and the state directory stay claimed until the process exits. A shutdown aborts the other handlers after 0.5 s, so that
their objects are dropped.

## Problem

A future can await a blocking job or a thread, which its drop does not stop and which the library cannot see. Three places took a drop for the end:
the timeout of a load, the stop of a node, and the end of a runtime. Meanwhile, an ordinary object whose handler never returned was never dropped.

## Options

| Option | Result |
|---|---|
| Unlock once the runtime's blocking jobs have ended | Only the node's own runtime can be observed, and a handler can also await a thread or another runtime. |
| Abort persistent handlers too | The end of their work is then never known, so no successor could start before the process exits. A persistent object stores a call's effects before it replies, so its destructor saves nothing that was confirmed. |
| Free the permit of a load at its timeout | A stalled disk would then collect a blocked thread for each key. |
| Abort at once | A handler could not clean up after its cancellation. |

## Costs

- A loader that never returns keeps its key and one of `max_concurrent_loads`. A loader that takes longer than `call_timeout` now succeeds at a later attempt.
- A process cannot reopen a directory after its own runtime has dropped a persistent handler.

## What the library still cannot see

Work that a handler leaves behind when it returns belongs to the application. So does an object that it creates for `host_persistent` while a load or a destructor
of that key runs; `load_persistent` waits for those.
