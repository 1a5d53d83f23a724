# One module writes, replaces and identifies files

**Conclusion.** `tercet/src/disk/` has the one implementation of an open directory, a file that keeps its first error, an atomic replacement and a file's identity.
A blob of any size is saved through it, under one lock. A small blob's save takes about 1.5 times as long; the other differences are within the noise.

Streams, large blobs, small blobs, hash trees, state directories and the build store each had their own version, so bugs that were fixed in one returned in another.
Key and URI files keep theirs, since `tercet-proto` is below this module.

| Question | Chosen | Rejected |
|---|---|---|
| Who owns a failed synchronization | The file. Its synchronizations take a lock, because only one of two concurrent ones gets the error. | The task that awaits it, which can be aborted |
| How a name is reached | Through the directory's descriptor. A save fails if its path names another directory at the commit. | The path at each step, which could synchronize one directory and rename in another |
| What identifies a closed file | The inode number with the birth time, or else with the file handle | The inode number alone, which is reused; the handle first, which can change with a mount |
| When a blob is opened | Under the lock of its destination | Before it: a small blob's stream would wait unread, or be read outside the lock |
| How faults are injected | Seccomp notifications, which need no privileges and no code in the library | Hooks in the module, which miss a call that bypasses it; a faulty device, which needs root |

## Cost

Two processes shared four cores, over loopback and on ext4, with a load average of about 90 on the machine. Each range has the medians of four alternating runs, in ms.

| | Before | After |
|---|---|---|
| 10 KB, a stream into a file | 3.7 to 15.9 | 4.1 to 16.0 |
| 10 KB, a blob into a file | 3.5 to 16.0 | 5.5 to 24.0 |
| 10 KB, a blob into memory | 0.8 to 2.0 | 1.3 to 1.7 |
| 128 MiB, a stream into a file | 380 to 890 | 350 to 1,190 |
| 128 MiB, a blob into a file | 260 to 570 | 240 to 930 |
| 128 MiB, a blob into memory | 250 to 880 | 260 to 980 |

A small blob now creates its partial files, and has three synchronizations instead of two.
