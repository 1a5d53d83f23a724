# Blobs and streams through Rust, Python and the command

**Conclusion.** A blob costs about what a stream does through each interface, and saves 1 GB in about half the time. The worst gap was
the command's 15 ms wait for a delayed acknowledgement at its exit, which is gone; the next is the copy in Python's `read_all`.

## Method

A Rust server and one client, both release builds, on loopback with ten cores of a machine whose other cores were saturated. All files
were in `/dev/shm`, and each saved file was compared with its source in the first run. A download's blob is already hosted; an upload includes its hashing. Rust and
Python (blocking) reuse a connection, and the command's time is that of its whole process. The figures are milliseconds: the median of three alternating runs, and for
1 GB their range. A run is the median of 101 small transfers (15 for the command), or one large one. Release 0.3.0 has no blobs.

| | Size | Stream to file | Blob to file | Stream to memory | Blob to memory | Stream upload | Blob upload |
|---|---|---|---|---|---|---|---|
| Rust | 1 KB | 0.31 | 0.45 | 0.16 | 0.14 | 0.48 | 0.69 |
| Python | 1 KB | 0.30 | 0.36 | 0.12 | 0.15 | 0.47 | 0.88 |
| Command, before the fix | 1 KB | 22.5 | 22.2 | | | 23.3 | 6.5 |
| Rust | 100 KB | 0.79 | 0.74 | 0.69 | 0.53 | 0.86 | 1.09 |
| Python | 100 KB | 0.90 | 0.86 | 0.64 | 0.44 | 0.90 | 1.28 |
| Command, before the fix | 100 KB | 24.1 | 23.4 | | | 24.4 | 9.3 |
| Rust | 1 GB | 1,565 (1,313 to 1,839) | 996 (635 to 1,429) | 1,349 (1,297 to 1,809) | 1,142 (1,049 to 1,666) | 1,353 (1,202 to 1,911) | 1,216 (1,156 to 1,915) |
| Python | 1 GB | 1,214 (1,197 to 1,576) | 669 (656 to 1,102) | 2,008 (2,008 to 2,323) | 1,840 (1,714 to 2,165) | 1,053 (1,028 to 1,696) | 1,082 (1,028 to 1,632) |
| Command | 1 GB | 1,444 (1,345 to 1,767) | 737 (693 to 1,162) | | | 1,201 (1,119 to 1,262) | 1,185 (1,179 to 1,294) |

## The command's exit

The expected gap was a slow blob upload, because of its poll for the release. It was the only fast case. `strace` showed the others idle for 15 ms
after printing their result: a closing link waits for the acknowledgement of its releases, which the peer delays by `MAX_ACK_DELAY`.
The command of 0.3.0 took the same 24 ms for a stream. A closing link with unacknowledged datagrams now sends a ping, whose answer carries the
acknowledgement; that frame is not new, so the wire is unchanged. A session on TCP alone is not changed.

On two cores, with two alternating series of three runs each (range of the six):

| 1 KB | Before | After |
|---|---|---|
| `call --output`, stream | 24.0 to 27.4 | 7.7 to 11.6 |
| `fetch` | 24.4 to 26.9 | 7.9 to 11.6 |
| `call --output`, blob | 24.9 to 28.0 | 9.1 to 12.4 |
| `$file` | 23.4 to 29.0 | 5.4 to 9.0 |
| `$blob` | 8.0 to 10.9 | 9.5 to 10.6 |

At 100 KB, `fetch` went from 25.2 to 27.6 down to 9.1 to 11.5. `tercet --version` took 7.9 ms on those cores, so the rest is mostly the start of a process.

## What remains

- Python's `read_all` takes 0.7 s more than Rust for 1 GB, for streams as for blobs. It copies the result into a new `bytes` object, with the GIL. To avoid that, the
  waiting Python thread must allocate the object once the length is known, and lend it to the fetch as a `Storage`.
- A blob upload takes about 0.5 s more than a download of 1 GB. It hashes the whole file before the call.
