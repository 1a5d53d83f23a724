# Interior-disjoint trees against the mesh

**Conclusion.** The mesh stays. On healthy workers its median is 1.23 to 1.25 times one copy's time, and that of the trees 1.44 to 1.49 even with
their repair switched off. With slow, dying, paused or lying workers the mesh stays at 1.25 to 1.34, and the trees' repair collapsed.

The trees are in the commit "Add interior-disjoint trees as a second topology of blobs", and leave in "Remove the trees from blobs".

## The trees

Piece `i` is in stripe `i % 8`. The host divides the edges of all stripes evenly among the forwarding members, in order, so each is interior
in at most two trees. It does so within each rack and among the racks, and again 150 ms after any change. A parent sends a stripe in one stream, newest piece first, without a
call for each piece. A child whose stripe gains under 40% of the others' mean in 700 ms asks its parent what it has, and reports it if the pieces are there.
A parent that most of its children report becomes a leaf.

## Real processes

`tercet-grid` with 40 recipients, 50 MB, `tbf` links of 50 Mbit/s with queues of 10 ms, a host with 100 Mbit/s, and arrivals within 1 s. Eight reserved
cores of a shared machine were about half used. The library's transfer scheduler was switched off for both, because it was being replaced. Each figure is one run, as
median and last, over the 8 s of one copy. Headers alone cost 1.07.

| Case | Mesh | Trees, built once after all had arrived, without repair | Trees with repair |
|---|---|---|---|
| Healthy, round trip 0.1 ms | 1.23, 1.39 and 1.25, 1.39 | 1.46, 2.10 | 1.79, 2.46 |
| Round trip 3 ms | 1.26, 1.49 | 1.46, 1.75 | |
| Racks of 11, oversubscribed 4 to 1 | 1.23, 1.38 | 1.80, 2.33 | |
| Groups behind one link of 50 Mbit/s | 1.13, 1.18 | 1.40, 1.48 | |
| Two blobs of 25 MB at once | 1.20, 1.35 | 1.76, 2.59 | |
| 10% at a fifth of the rate (median of all) | 1.26 | | None finished in 25 s |
| 10% killed halfway | 1.26, 1.33 | | 3.57; 37% did not finish |
| 10% paused for 6 s | 1.25, 1.36 | | Not run |
| 5% corrupt and 5% selfish | 1.34, 1.54 | | None finished in 25 s |
| Eight arrive 4 s late (median of all) | 1.31 | | Not run |
| CPU seconds, healthy | 43 | 35 to 45 | 35 |

The trees without repair are a bound for any repair. They lose to the mesh with faults, so the remaining cases were left out. With rebuilds every 150 or 450 ms and no repair,
they had 1.44, 2.33 and 1.49, 1.87. The runs with faults rebuilt the trees at most every 450 or 1,200 ms. With 16 stripes and repair, no recipient finished in 25 s.

**Why they lose.** Every link must be full in both directions, and a stripe reaches a subtree at the rate of its slowest edge. The likely cause, which was not measured for
each edge, is that eight flows do not share a short queue evenly; bandwidth that one edge leaves cannot go to another stripe. The same unevenness makes healthy parents
look slow. Each demotion loads the remaining parents more, until the host serves everybody (7 to 11 copies). A better repair is possible, but could not beat the bound.

**Wrong guesses.** The trees were expected to win on healthy workers, and to need far less CPU time: they make 13 to 84 calls for 229 pieces, and the
mesh 480. The CPU time was the same unless a group's link was the limit (20 s against 31 s), because it is spent for each packet.

## The simulator

`cargo run --release -p tercet-sim --example distribute_blob` runs complete nodes in simulated time. It costs 11 ns a byte without the
scheduler and 20 with it, on one thread, so thousands of recipients need a small blob. Its TCP halves its window at each loss and its sender has no
backpressure, so both topologies are slower than on real sockets.

| Recipients, blob, links | Mesh | Trees with repair |
|---|---|---|
| 48, 30 MB, 100 Mbit/s | 1.45, 1.65 | 1.85, 2.19 (4 stripes); 2.07, 2.61 (8); 2.14, 2.43 (16) |
| 192 on 16 machines, 10 MB, 10 Mbit/s for each machine | 1.42, 1.54 | 1.70, 1.94 (16) |
