# Python bindings

**Conclusion.** A call takes its position when it is made, so it is no coroutine.

## Crossing between tokio and Python

The package must serve asyncio and blocking callers, and keep the order of calls. Three designs were considered; only the
last was built.

- **A coroutine for each Rust future.** A coroutine does nothing until it is awaited, but a call must take its position
  when it is made.
- **Rust threads that take the GIL to complete futures.** A busy Python thread would then delay the thread that sends
  acknowledgements and renews leases, and a Rust thread could wait for the GIL while the interpreter exits.
- **Python polls the Rust futures.** A waker unparks the thread, or appends a token and writes one byte to a socket that
  the event loop watches. Hosted objects stay in a Python dictionary, and Rust knows only their keys. One `Operation`
  class serves `await` and `wait()`, so there is no second, blocking API.

Its cost is one thread switch each way for a call.

## Large messages and files

The first comparison with grpcio showed Tercet ahead on small calls, but only level on a 1 MiB echo (88 against 88 calls
a second). Each echo caused about 1,900 page faults in the two processes, which pointed at glibc returning the large
buffers to the kernel.

Four alternating runs of a blocking client against an asyncio server, on a 32-core machine saturated by other work:

| Build | 1 MiB echo, ms | Page faults an echo | 1 GiB file upload, s |
|---|---|---|---|
| glibc allocator | 11.1 to 13.9 | 1,863 to 1,923 | 1.29 to 1.93 |
| mimalloc (kept) | 4.7 to 5.3 | 4 to 5 | 1.40 to 1.54 |
| mimalloc, and file reads of 1 MiB with read-ahead | 3.6 to 5.3 | 4 to 5 | 1.24 to 1.59 |

The guess for files was that `tokio::fs` limits uploads, since it copies each chunk once more and does not read ahead. A
reader without either cost gained nothing outside the noise, so it was dropped. An idle machine may show a gain.
