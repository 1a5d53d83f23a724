# Outages on the largest fleet

**Conclusion.** Not yet run.

## Question

Do the guarantees hold for persistent objects, resumable artifacts and a blob while whole machines lose power, pause, step their clocks and are cut off,
with one machine for every few processes? One machine has a single kernel, clock and network, and the largest fleet of protocol 5 had 499 machines and none of these features.
