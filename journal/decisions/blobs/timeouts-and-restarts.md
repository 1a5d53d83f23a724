# A fetch that outlasts a timeout, a lock or its host

**Conclusion.** A handler can report progress, which restarts its call's timeout at both ends, and a fetch does so by itself. A persistent blob
is an ordinary persistent object; its fetch opens it again, and a tree file spares the loader the hashing.

| Problem | Chosen | Rejected, and why |
|---|---|---|
| The call that awaits a fetch times out | The frame `Progress`, at most eight times in a timeout. The fetch finds the handler that has created it. | Counting calls on a reference among the arguments works only for uploads, since a giver sees nothing of a third node's transfer. A heartbeat for as long as the fetch lives would hide a stall for an hour. |
| A paused process holds a partial file | Its lock has a heartbeat, and a waiter breaks it after 5 s and starts again | Sharing the data file would let the paused process write into a committed file. |
| Silent hosts fill the limit on saves | The semaphore with shares that already limits open files | Releasing the files of stalled saves does nothing against a trickle. |
| A piece outlasts its source's reference | Any later read continues at the piece's next segment | A longer lifetime would delay revocation. |
| A loader has only `call_timeout` to hash a file | A tree file with a checksum over the file's inode, length and times | Hashing in the background delays every fetch by the whole file's reading, after each restart. |
| Python's interceptors miss a fetch | `before_call` once for each fetch, and `around_handler` for the interface `Blob` | Running them for each piece would put the GIL on the path of the data. |

A tree file need not be trusted, because every range is verified against the blob's hash before it is sent.
