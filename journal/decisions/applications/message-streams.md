# Message streams

**Conclusion.** Messages are frames on a byte stream. They move about 1.3 times as fast as in tonic, and 1.7 times
without field names.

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

## A second attempt

The machine had more runnable threads than cores, and both systems' rates varied twofold. So the figures are Tercet's rate divided
by tonic's in the same process: the median and range of three processes, each with five alternating runs. Steps are cumulative.

| Step | Ratio | Kept |
|---|---|---|
| Before | 0.95 (0.93–0.99) | |
| A frame inside a chunk is decoded in place | 0.90 (0.80–0.97) | Yes; it needs no reused buffer |
| One encoder for each chunk, sized like the previous one | 0.96 (0.85–1.21) | Yes; it is less code |
| Inlined paths for structs, short text and unsigned integers | 1.16 (0.99–1.18) | Yes |
| ASCII text skips `from_utf8`, with one `unsafe` conversion | 1.44 (1.10–1.48) | Yes |
| Forced inlining of the frame's decoder; the final code, in two batches | 1.38 (1.31–1.42), 1.32 (1.20–1.33) | Yes |
| Field names in a frame of their own, sent when they change (2f73ab6, removed in 1a44333) | 1.57 (1.32–1.65) | No |
| Instead, no names at all: the benchmark's struct as an array (not committed) | 1.74 (1.56–2.20) | No |

The wrong guess was the copy of each frame: removing it gained nothing measurable. The largest item of the profile was `from_utf8`,
mostly on field names. Its samples fell from 10,300 to 3,200, which are tonic's.

The target is still missed. The reader's profile is now flat, and about a third of it is the cipher and copies. The last row bounds what any
encoding gains, and gives up the compatibility rules of calls. The row before it keeps them, but adds a second form of a struct to the
codec of every call.

## Python

Rust threads never take the GIL, so a task or thread feeds a channel of 32 values. The first version failed a stream by
dropping the channel's sender, and a cancelled source then left its reader waiting: a traceback kept a clone alive. The last
item now has a reserved slot, and is sent explicitly.
