//! Lets a node inherit a handover record.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| tercet_proto::fuzzing::open_handover(bytes));
