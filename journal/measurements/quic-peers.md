# quinn and s2n-quic-dc in the benchmark

**Conclusion.** quinn 0.11 and s2n-quic-dc 0.91 run all six call and transfer scenarios of `tercet-bench`. In first runs
on a shared machine, Tercet was cheaper than both in `fan_in`, level with s2n-quic-dc in `bulk`, and behind it in
polling latency and behind both in `pipelined`, where they do no dispatch.

These runs used `--quick` beside compilers and tests, with `MIMALLOC_ALLOW_THP=0` except for quinn in the second table.
They show that the systems work, and are not figures to quote. The first table has the range of two alternating runs.

| | Tercet | quinn | s2n-quic-dc | Floor |
|---|---|---|---|---|
| `fan_in`, host µs a call | 6.6 to 10.5 | 18.9 to 23.6 | 13.7 to 15.6 | 4.1 to 4.7 |
| `pipelined`, host µs a call | 1.51 to 1.52 | 0.42 to 0.46 | 0.18 to 0.21 | 0.12 to 0.13 |
| `latency`, polling, µs | 19.9 to 22.7 | 21.9 | 14.1 to 15.3 | 9.3 to 9.5 |
| `bulk` upload, GB/s a core | 3.67 to 3.83 | 1.19 to 1.56 | 3.37 to 3.82 | 4.75 to 4.83 |
| `bulk` download, GB/s a core | 3.48 to 3.52 | 1.34 to 1.42 | 2.96 to 3.47 | 3.66 to 3.83 |

The second has single runs without a control. In such a run, s2n-quic-dc took 7.1 µs in `fan_in`, half of the figure above.

| | quinn | s2n-quic-dc |
|---|---|---|
| `stampede`: host µs a peer; p99 | 397; 2.4 s (on two cores: 469; 4.0 s) | 595; 3.0 s |
| `resumed`: host µs a peer; p99 | 323; 5.6 s | 33; 28 ms |

## What shaped the configurations

- **quinn's MTU** stops at 6,550 bytes, because it passes ten datagrams to one `sendmsg`. Datagrams of 65,507 bytes
  without segmentation offload were not tried, nor a lower initial round trip or a limit on concurrent handshakes.
- **quinn's receive buffer** with GRO made 1,000 peers take 2.4 GB. Peers that only make calls now have no GRO, and 5,000
  took 0.75 GB. The host and the peers that transfer data keep it.
- **An unoptimized quinn host** cannot complete `resumed`: its peers reach the idle timeout.
- **s2n-quic-dc needs s2n-tls.** Its rustls provider does not pass the client's transport parameters to the library, which
  negotiates its version with them. So the certificates are P-256, and s2n-tls's default policy selects the key exchange.
- **s2n-quic-dc's own client** starts two threads, which would be 24,000 in `resumed`. Each peer has a plain s2n-quic
  endpoint instead. A generator's peers share one map of secrets, so peers whose handshakes complete together can use the
  same secret. The host still performs one handshake for each.
- **1,000 s2n-quic endpoints** took 3.0 GB. GRO buffers were a wrong guess: without transparent huge pages they took
  0.19 GB, so these generators turn huge pages off.

The TCP floor now shares its framing with both systems, and checks a reply without copying it. It was not timed against
its earlier code.
