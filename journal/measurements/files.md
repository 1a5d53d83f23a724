# Streams from and to files

**Conclusion.** Early writeback hides the final `fsync`, and an immutable file saves the second read, so both cases now approach the rate of a stream from memory to memory.
That rate was about 60% of plain AES-GCM on TCP, and it is what keeps both from their targets.

One stream between two nodes with four threads each, over a veth pair, on ext4. The control is TCP with AES-GCM records; its save ends with one `fsync`.
Three alternating runs, in GB/s. **The machine and its disk were shared with compilers**, at a load average of 40 to 80 on other cores.

| Case | 0.3.0 | Now | Control | Target |
|---|---|---|---|---|
| Save 2 GB, with one `write` for each chunk | 0.63, 0.52, 0.61 | 0.81, 0.90, 0.93 | 1.02, 0.89, 0.94 | |
| The same, with one `writev` for each MiB | 0.90, 0.86, 0.87 | 1.25, 0.87, 0.88 | 0.88, 1.06, 0.91 | 1.4x the control |
| Upload a new file of 2 GB | 0.62, 0.68, 0.69 | 0.88, 1.06, 0.86 | 1.87, 2.01, 1.57 | |
| The same, declared immutable | | 0.97, 0.88, 1.12 | | 90% of the control |
| 2 GB from memory to memory, two runs | | 1.19, 1.47 | 1.87, 2.35 | |
| Downloads of a new file of 100 KB from one core | 0.55, 0.64, 0.63 | 0.70, 0.73, 0.66 | | |
| The same, declared immutable | | 0.79, 0.74, 0.78 | | |

## What each change gains

- **Early writeback:** about 1.5x in the first row. A save then took as long as a write without any synchronization (0.93).
- **`writev`:** nothing that the noise shows. The receiver's CPU went from 1.23 to 1.15 s/GB, and that of 0.3.0 from 1.22 to 1.11 between the same runs.
- **Immutability:** the sender's CPU falls from 1.05 to 0.77 s/GB. The control needs 0.52.
- **The second read on four threads:** from 0.82, 0.84, 0.76 to the third row, while 0.3.0 went from 0.77 to 0.68 in the median.
- **The second read of a short file on the calling thread:** from 0.55, 0.55, 0.49 to the sixth row. Two jobs of the blocking pool had cost 70 µs.
- At 16 KB nothing differs (0.15 in every run): the file is one chunk, and is read once.

A file older than five minutes was read once by 0.3.0, so it now drops from about the immutable rows to those above them, unless it is declared.

## What stands in the way

A receiver needs 0.6 s/GB without any file, against the control's 0.35, and no thread was saturated. A profile of the save has the socket's copy (9%), the zeroing of
new pages (9%), decryption (8%) and the copy to the page cache (6%) at its top; thread switches and their locks take about 12%, and page faults of receive buffers at least 2%.
