# Streams from and to files

**Conclusion.** Early writeback hides the final `fsync`, and an immutable file saves the second read, so both cases now approach the rate of a stream from memory to memory.
That rate was 57 to 89% of plain AES-GCM on TCP. In the last series a save reached 1.4x the control in the median, and an immutable file 79%; earlier series were worse.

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

The last series, with every change:

| Case | 0.3.0 | Now | Control |
|---|---|---|---|
| Save 2 GB | 0.68, 0.83, 0.90 | 1.02, 1.61, 1.42 | 1.01, 1.00, 0.92 |
| Upload a new file of 2 GB | 0.87, 0.93, 1.03 | 0.91, 1.03, 1.27 | 1.75, 1.63, 2.35 |
| The same, declared immutable | | 1.38, 1.49, 1.22 | |
| From memory to memory, two runs | | 1.50, 1.95 | 2.63, 2.20 |

`tercet call` uploads 500 MiB to an unoptimized Python host in 0.95 to 1.06 s, and in 0.80 to 1.09 s if the file is immutable; 0.3.0 takes 1.05 to 1.22 s.
The command's CPU times are 0.60, 0.48 and 0.63 s in the median. For 10 KiB, all three take about 17 ms. An optimized Python package was not timed.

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
