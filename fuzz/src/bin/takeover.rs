//! Decodes a message between a predecessor and its successor. Whatever parses must survive a round trip.

#![no_main]

use tercet::fuzzing::reencode_handover_message;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(bytes) = reencode_handover_message(input) {
        assert_eq!(reencode_handover_message(&bytes).expect("the encoding parses"), bytes);
    }
});
