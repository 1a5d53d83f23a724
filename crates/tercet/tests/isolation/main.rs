//! A slow, hung, dead or greedy peer costs the others at most its share. These tests assert counts and memory; the
//! benchmarks measure the ratios of throughput and latency.

mod calls;
mod fairness;
mod harness;
mod shard;
mod streams;
mod transfers;
