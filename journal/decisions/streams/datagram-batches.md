# The datagrams of one stream, in batches

**Conclusion.** Deciding once for a run of datagrams, at both ends, saves 16% of a shard's CPU time for downloads of 100 KB and 8% for uploads. For 16 KB, the
gain is within the noise. The targets of 32 and 54 µs are missed.

## Problem

A stream of 16 KB cost a shard 54 µs, against 17 on plain TCP, and one of 100 KB cost 138 against 33. Each of its 12 to 70 datagrams passed the whole choice of frames at the sender, and the session's
events, the stream's table and an allocation at the receiver.

## Changes

- `write_stream_run` writes the datagrams between the first and the last of a batch with one decision, if they would carry nothing but one stream's next bytes.
- `continue_segment` joins the stream bytes of datagrams that the kernel has coalesced, so the session handles them once. Any other frame that causes an event ends the run.
- The link keeps written chunks from 4 KiB by reference, instead of from 16 KiB.

They were measured only together, in three alternating runs on a machine with a load average of 180. The second build also had other changes of the same day.

| Shard µs a stream | Before | After |
|---|---|---|
| Download, 16 KB | 41, 38, 44 | 37, 41, 46 |
| Download, 100 KB | 128, 129, 125 | 108, 108, 104 |
| Upload, 16 KB, on a connection | 47, 48, 55 | 49, 44, 42 |
| Upload, 100 KB | 148, 150, 198 | 136, 139, 143 |

## What failed, or was left

- **One task for the release of all chunks of a partition.** One blocked destructor then kept every stream's chunks, so it was replaced.
- **One round-trip sample for a batch.** It was tried together with datagrams that were one byte longer, and a simulated stampede missed its bound by 0.7%. Both were dropped, and not separated.
- **One seal for several datagrams** would save the cipher's setup, about 4% of the shard's time. It needs reassembly before authentication, and was not built.

Most of a 16 KB stream's cost is not in its datagrams: the kernel has 31%, and the call and the stream's tables most of the rest.
