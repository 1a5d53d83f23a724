//! Runs a session in which either side mixes ordinary operations with arbitrary authenticated frames, packets and
//! certificates. Neither may panic, and once they are separated, every table must drain.

#![no_main]

use tercet_fuzz::{Operation, Pair, Side, run_operations};

libfuzzer_sys::fuzz_target!(|steps: Vec<(Side, Operation)>| run_operations(Pair::connect(), steps));
