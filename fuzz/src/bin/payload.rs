//! Decodes a MessagePack payload, alone and behind a repeated prefix that can nest it deeply.

#![no_main]

use tercet::fuzzing::decode_payload;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = decode_payload(input);
    if let [exponent, prefix_length, rest @ ..] = input
        && let Some((prefix, suffix)) = rest.split_at_checked(usize::from(prefix_length % 8))
    {
        let _ = decode_payload(&[&prefix.repeat(1 << (exponent % 17)), suffix].concat());
    }
});
