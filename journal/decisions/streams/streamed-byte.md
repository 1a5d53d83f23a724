# The cost of a streamed byte

**Conclusion.** The floor of a byte is one cipher pass and one copy through the kernel.

A sender must read the source, encrypt and copy into the kernel; a receiver must copy out and decrypt. The floor of
`tercet-bench bulk` does only that. On the shared machine of these runs it varied between 3.4 and 9.5 GB/s a core, so the
profiles are more reliable than the rates: the share of the necessary work is the fraction of the floor.

## Profile

Percent of the host's core over loopback, where the sender's system call also runs the receiver's TCP input.

| | Upload | Its floor | Download | Its floor | 3,000 uploads |
|---|---|---|---|---|---|
| GB/s in this run | 2.58 | 3.63 | 2.65 | 3.36 | 1.81 |
| AES-GCM | 30 | 43 | 31 | 40 | 17 |
| The kernel's copy | 25 | 32 | 5 | 6 | 19 |
| Other TCP work | 24 | 15 | 51 | 52 | 14 |
| Checking the content | 6 | 7 | | | 5 |
| Tercet, tokio and the allocator | 10 | 1 | 10 | 1 | 24 |
| Credit datagrams | 1 | | | | 10 |

Streams' own code takes under 1% (2% with 3,000 peers). The rest of the 10% is one pass of the driver and of two tasks
for each record of 256 KiB.

## Changes

| Change | Effect by itself | Kept |
|---|---|---|
| A fresh buffer for each read, so that no source holds one | Up to 515,000 page faults for 4 GiB instead of 17,000; 1.4 and 2.5 GB/s instead of 3.0. glibc returned each acknowledged 2 MiB to the kernel. | For small reads |
| A pool for a thread's fast streams | 5,000 page faults; 2.27 against 2.19 GB/s with a buffer for each source (medians of 3) | Yes |
| Windows of at most 2 MiB on loopback | Uploads 3.19 to 3.58 GB/s (medians of 3). They had grown to 10 MiB, since the smoothed round trip includes their own queue; TCP's window then closed, and each read woke the sender. | Yes: growth follows the minimum round trip |
| Windows of 1 MiB or 512 KiB | 3.57 and 3.55: the copy gets cheaper, credit dearer | No |
| `TCP_NOTSENT_LOWAT` of 512 KiB or 4 MiB | Uploads 2.62 to 1.74 and 1.35 | No |
| Yielding after 512 KiB instead of 256 | Uploads 2.62 to 2.82, downloads 2.69 to 2.52: within the noise | No |
| Granting a constrained window whole, 256 KiB instead of 64 at a time | No gain alone (1.67 and 1.56): connections kept their read buffers while they waited, 1,700 MiB in all | Yes, with the next |
| Freeing that buffer before the wait | 254 MiB; 1.80 to 1.91 GB/s | Yes |

## Files

Files of 256 MiB in the page cache; GB/s, medians of 3.

| Sink | Rate |
|---|---|
| `tokio::io::copy` into `tokio::fs::File` | 0.25 |
| `copy_buf` into it | 0.93 |
| `ByteStream::write_to_file`, which passes the chunks themselves to the blocking pool | 1.03 |

| Source | Rate |
|---|---|
| A reader that copies from the CPU's cache | 2.26 (2.16 to 2.27) |
| `from_reader(tokio::fs::File)`, which copies twice and switches threads | 1.30 (1.24 to 1.42) |
| `ByteStream::open`, which reads cached pages in place with `RWF_NOWAIT` | 1.80 (1.69 to 2.00) |

The first `ByteStream::open` read every chunk on the blocking pool. It saved a copy but was no faster than tokio's file
(0.94 against 1.26).

## Result

Medians of 5: uploads 5.87 GB/s a core (3.51 to 5.97) against a floor of 7.22 (4.29 to 7.57), and downloads 4.15 (2.79 to
4.34) against 4.51 (3.54 to 4.82). That is 81% and 92%, where the target is 95%. With 3,000 uploaders it was 52% (2 runs).
