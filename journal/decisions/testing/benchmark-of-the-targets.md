# The cases of transfers and assignments in the benchmark

**Conclusion.** They use the benchmark's hosts, generators and metrics, with kernel links, instead of two programs of their own. That took about 1,000
lines instead of 2,700, and the controls match those of the programs.

The separate programs had their own processes, options, content and gRPC service. Copying them would have kept every option, and three sets of plumbing.
The benchmark gained links, several hosts, files, and a task with a scheduler. It lost `link_stampede`, whose one forwarding thread limited the rate to
about 500 Mbit/s, and the variants `identities_20000` and `references_N`.

| Control, one short run on a shared machine | Benchmark | Separate program |
|---|---|---|
| TCP's link use with 30 slower peers | 95.0% | 95% |
| Streams of 16 KB a second through 10 Gbit/s: TCP; tonic | 73,500; 60,600 | 74,000; 65,000 |
| Host µs for such a stream on one core: TCP; tonic | 16.4; 48.0 | 15; 48 |
| Floor of a wide job of 32, cold; warm, ms | 4.1; 0.46 | 3.2; 0.47 |
| The same with 400 | 50; 4.2 | 40; 2.2 |

The benchmark's floors encrypt, which the programs' plain controls did not, and its floor of a wide job has a socket for each shard.

## What failed

- The TCP floor first showed 55% link use with 1,000 peers, because only whole records of 256 KiB counted. Bytes now count as they are read.
- Processes that created their links at once made `ip` warn of inconsistent dumps. Each now finishes before the next starts.
