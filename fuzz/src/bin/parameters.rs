//! Decodes the parameters of a handshake, and runs a session in which one side has stated arbitrary versions, features, times
//! and limits. Whatever decodes must survive a round trip, neither side may panic, and every table must drain.

#![no_main]

use arbitrary::Arbitrary;
use tercet_fuzz::{Fields, Operation, Pair, Side, run_operations};
use tercet_proto::fuzzing::{override_parameters, reencode_answer};

/// Exceeds the highest known ID.
const MAX_PARAMETER_ID: u8 = 14;

#[derive(Arbitrary, Debug)]
enum Input<'a> {
    Answer(&'a [u8]),
    Session { side: Side, overrides: Vec<(u8, Fields)>, steps: Vec<(Side, Operation)> },
}

libfuzzer_sys::fuzz_target!(|input: Input| match input {
    Input::Answer(bytes) => {
        if let Some(encoded) = reencode_answer(bytes) {
            assert_eq!(reencode_answer(&encoded), Some(encoded));
        }
    }
    Input::Session { side, overrides, steps } => {
        let overrides = overrides.into_iter().map(|(id, value)| (1 + id % MAX_PARAMETER_ID, value.0)).collect();
        let pair = Pair::connect_after(|nodes| override_parameters(&nodes[side as usize].endpoint, overrides));
        run_operations(pair, steps);
    }
});
