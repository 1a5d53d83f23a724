//! A build grid on Tercet, with the load and fault driver that measures it.
#![allow(dead_code, unused_imports)]

mod fault;
mod launch;
mod plan;
mod workload;

fn main() {}
