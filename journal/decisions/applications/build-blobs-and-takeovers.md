# Blobs, persistence and takeovers in the build cluster

**Conclusion.** With `tercet-blob`, the shards send 1.2 copies of a 500 MB input to 50 workers, where they sent one for each of 150 jobs. A build with a
shared input takes about half the time, and a third of the workers' CPU. The features add about 1,070 lines, and replace few.

Every job downloaded each input from its shard, which hashed the whole file for each read. A shard's restart broke the references of
its jobs, so those needed their scheduler. No node could be replaced without a closed port.

## Figures

Bazel 7 drives `tercet-build cluster` with 3 shards and 4 workers. They share eight reserved cores of a Xeon and one ext4 disk, which
other programs were also using. Each cell lists every run.

| Build | Before | Blobs | Blobs and [two copies](shard-replicas.md) | Also moving files |
|---|---|---|---|---|
| 64 actions read one input of 100 MiB, 16 at a time | 4.5, 4.8, 4.9 s | | 2.7, 2.7, 2.5 s | 3.1, 2.6, 2.2 s |
| Its workers' CPU | 15.7, 16.4, 16.4 s | | 9.5, 9.0, 8.6 s | 5.2, 6.5, 5.1 s |
| Its shards' CPU | 12.1, 12.7, 12.7 s | | 1.9, 2.0, 2.0 s | 1.7, 2.1, 1.8 s |
| 1,000 actions with small files | 4.7, 8.9, 4.0, 5.6 s | 4.4, 4.6, 4.8 s | 6.6 s | |
| A chain of 4 actions, each with 200 MiB in and out | 4.8, 4.7 s | 4.0, 4.0 s | | |
| The same with 7 actions | 8.2, 8.5, 8.7 s | 6.6 s | 8.4, 8.8 s | |
| 40 outputs of 32 MiB, each read once | 3.0, 2.4, 2.3, 2.2 s | 3.1, 2.4, 2.6 s | 3.3 s | |

With 50 workers on 16 cores and files in `tmpfs`, 150 actions read one input of 500 MB, and 49 workers got at least one. In one run each, the shards
sent 75,016 MB before and 600 MB with blobs, their CPU time fell from 182 to 5 s, and the build took 32.8 and 25.7 s. The second copy adds 500 MB.

The workers then took 329 s of CPU for 49 fetches and 101 local copies, which was the worst gap. Moving files addresses it.

What remains is the upload of a large output. These are the phases of one action in the chain, with two copies:

| Download | Command | SHA-256 | Upload |
|---|---|---|---|
| 0.12 to 0.13 s | 0.09 to 0.11 s | 0.17 to 0.18 s | 0.69 to 0.74 s |

The upload is five steps in a row: the worker's BLAKE3 pass, the transfer, `fsync`, the shard's verification and the second copy. Pieces arrive in any
order, so SHA-256 cannot run during the transfer. The second copy could overlap the verification, but replication reads only committed files.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where the BLAKE3 root comes from | The shard's `Storage` feeds SHA-256 with the bytes from which the tree is computed. One read binds the two, and stored directories need no migration. | Tree files save that pass after a restart, but are a new stored format, and nothing in them proves the SHA-256. Two separate passes can see different bytes. |
| Who checks SHA-256 | The shard. Workers trust its root, as gateways trust its records. | A further pass on each worker, 0.4 s for 500 MB |
| How a worker fetches | `write_to` the job's own file, which is opened for each write | `save` synchronizes a file that needs no durability, and its open descriptor makes other jobs' tools "Text file busy". |
| How jobs share an input | One job at a time has each file, and BLAKE3 verifies it in between. | Hard links: without a sandbox, one command could change the input of another that is running. A separate cached copy doubles the space that one job needs. |
| What a worker does at a takeover | It drains its jobs, and then hands over. | Handing over at once: commands are children of the old process. |
| How a gateway is replaced | `cluster` owns the listening socket, and gives it to each process as standard input. | `SO_REUSEPORT` resets queued connections, and lets a second cluster share the port unnoticed. |

## What the first user found in the library

- The documented grant for a returned blob did not work: `restrict` on a typed reference refuses the names of `Blob`'s methods. `restrict_with_blobs` replaces that advice.
- `BlobError::is_transient` was private, although a caller needs it to choose between another attempt and another source.
- `host_storage` did not promise to read once and in order. It now does.
- Four workers each took the whole drain timeout when their cluster stopped, right after its schedulers had stopped for a restart. `Node::drain` waits for
  the certificates of a peer whose session has ended, which is the probable cause. Workers and schedulers now stop as soon as their handlers have returned.

The Bazel check also showed a stall of 30 s after a shard was removed: the scheduler repeated jobs whose inputs named it. It now returns them to the client,
which finds the other copies.

## Lines

`src/` had 6,168 lines. This work adds 1,469 and removes 400, most of them moved; replication, in the same period, brings the total to 8,201.

Removed are the shard's drain, the choice between two shutdown timeouts, and the request for a new gift after every failed transfer. The expected
deletion of `give_input` and `give_output` was wrong: a crash voids unredeemed certificates, a shard can be lost for good, and workers of 0.3.0 call both.
Streams stay for small files, for the gateway and for 0.3.0.
