//! Decodes the frames of a message channel. Whatever decodes must survive a round trip.

#![no_main]

use tercet_proto::fuzzing::reencode_frames;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let encoded = reencode_frames(input);
    assert_eq!(reencode_frames(&encoded), encoded);
});
