# Socket errors, steering and names

**Conclusion.** A dynamic platform trait has no measurable cost.

**The platform trait** is dynamic, with one call for each system call or clock reading. A generic parameter would have reached
`Node` and every reference type. With the trait and the new loop, `fan_in` took 12.7 (12.2–15.2) µs a call against 13.3 (12.0–14.6).

**ICMP errors.** `quinn-udp` reads the error queue, but returns the sender of the ICMP message and not the destination, so the
driver uses `nix`. With `IP_RECVERR`, a pending error also fails the next send to any destination, which is therefore repeated.
`EPOLLERR` alone does not wake a tokio reader, so errors have a future of their own.

**Steering.** The first socket is bound without `SO_REUSEPORT`, so that a node cannot join another process's sockets. The BPF
filter only saves forwarding. Accepted connections are routed in user space, since the kernel chooses before any data arrives.

**Names.** 64 shared permits let 100 names that never resolve delay a healthy one. An asynchronous resolver would bypass
`nsswitch.conf` and add a large dependency. Each name now has a thread, and names that have resolved before have permits of
their own. Beside 100 and 1,500 slow names, a healthy one connects in 6 and 146 ms. A new name still waits once slow ones hold
an eighth of the descriptor limit.

**Networks.** `scripts/check-networks`, one run each, in ms:

| Case | 38cb950 | Now |
|---|---|---|
| First 2 KB call at an MTU of 1,420, 1,380 and 1,280 | 1,254, 1,115, 1,189 | 5, 8, 2 |
| The same without ICMP; with the small MTU on the interface | Timeout; 1,326 | 4; 24 |
| p99 of 200 clients; longest call when the MTU shrinks | 3,087; 1,398 | 14; 38 |
| Container bridges, port mapping, second address, object behind NAT | Errors | 0 to 5 |
| Three dead addresses without UDP | 5,147 | 605 |
| Longest call when a firewall starts to reject UDP | 1,565 | 51 |
| Callback after a NAT rebinding | 7,344 | 0; 761 in a later run |
| Job p99 with 1% loss, without delay | 28 | 5 |
