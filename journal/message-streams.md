# Message streams

Logs and watches needed hand-written framing. `MessageStream` puts length-prefixed frames on a byte stream, so it inherits
back-pressure, timeouts and revocation without a protocol change. Messages that are ready together share a chunk of about 64 KiB,
because each chunk takes the node's lock; none waits for a later one. One call for each message could carry references, but
costs a reply for each; it was not built.

## Speed

The target was twice tonic's server streaming, and it was missed. The guess that tonic pays for an HTTP/2 frame for each message
was wrong: it batches ready messages too. Figures are millions a second of a struct with an integer and 31 bytes of text, as the
median and range of five alternating runs on a busy machine.

| Version | Tercet | tonic |
|---|---|---|
| First | 6.7 (4.9–6.8) | 10.0 (8.1–10.8) |
| A timer instead of the clock, and reused buffers | 13.0 (12.5–14.2) | 11.3 (10.4–11.5) |
| The same binary, twice under more load | 7.8 (6.9–10.6), 6.8 (6.3–7.1) | 8.2 (6.4–8.7), 6.5 (5.9–7.0) |

The two changes were not timed separately. In the first profile the clock was the largest item: a reader reports its progress
inside a chunk, so that a slow one does not time out. Reading the clock for every 16th message would fail a reader that
slows down abruptly, and a coarse clock does not follow paused time. So a reader that has read the clock 256 times in 10 ms
starts a timer, and then only tests whether that has finished.

The rest of the reader's profile is serde: field names and their UTF-8 check, and the allocation of the string. A further gain
needs an encoding without names in each message, which would give up the compatibility rules of calls.

## Python

Rust threads never take the GIL, so a task or thread feeds a channel of 32 values. The first version failed a stream by
dropping the channel's sender, and a cancelled source then left its reader waiting: a traceback kept a clone alive. The last
item now has a reserved slot, and is sent explicitly.
