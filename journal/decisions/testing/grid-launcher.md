# Launching 6,430 processes and injecting faults

**Conclusion.** One plan, and no coordinator.

## One plan and no coordinator

A fleet's launchers may accept no commands from the network, yet each machine must know every address and the target of
every fault, so that it can score its own operations. All of it is therefore a pure function of one manifest, which each
process evaluates at start-up. Keys are derived on demand, and a node's entry is a few bytes, since 6,430 processes each hold
6,430 of them. Starting that many trivial processes and stopping them again took 12 s in a debug build.

A node ends with its launcher through `PR_SET_PDEATHSIG`. End-of-file on the control pipe alone would leave paused
processes behind.

## Faults on real packets

Each fault was verified with a temporary node that sent a datagram every 5 ms and held two TCP connections:

| Fault | Observed (200 replies a second and 0.35 ms without a fault) |
|---|---|
| `cut` | 1 reply in that second, and no error at the sender |
| `delay`, 20 ms | 40.5 ms round trip |
| `lossy`, `loss` 0.3 | 95 replies; 98 expected |
| `lossy`, `duplicate` 0.3 | 326 replies; 338 expected |
| `power_loss` | no close during the outage, a reset after the restart |
| `drop_idle_flows` | the idle connection timed out; the busy one and the datagrams went on |
| `clock_step` | the process's `SystemTime` moved by 1,000 s and back |

- Packets are dropped at the input hook, because a drop at the output hook returns `EPERM` to the sender.
- The kernel had neither `netem` nor `NFT_QUEUE`, so delay, duplication and reordering go through a TUN device. Only a
  fault's own packets are routed there, and only while it lasts.
- After `power_loss` the killed processes' sockets are destroyed before packets pass again. Otherwise the kernel would
  deliver their unsent data and a FIN.
- Time namespaces do not cover the wall clock. `libfaketime` would be one more package to install, so the executable
  defines `clock_gettime` itself. That function is the launcher's only `unsafe` code.

## Bytes

Linux counts no UDP bytes for a socket or a process. Firewall counters would need a namespace for every run, so traffic
comes from `Node::statistics`, while CPU time, memory, socket buffers, connections and drops come from the kernel.

## The plain-socket baseline

A ping and a bulk transfer would not have shown what the machines do with 6,430 processes, skew and bursts. The baseline is
instead a second kind of node that follows the same schedule on the same placement and is scored by the same code. It is
a floor only on a network without loss: its datagrams of up to 14 KB are fragmented at an MTU of 1,500, and its
retransmission timeout is fixed, so with 2% loss its calls were slower than Tercet's (p99 6.4 s against 63 ms).
