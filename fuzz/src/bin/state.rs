//! Opens the file of a state directory, and presents a restore token to it.

#![no_main]

use tercet_fuzz::Fields;

libfuzzer_sys::fuzz_target!(|input: (Vec<Fields>, Fields, Vec<Fields>)| {
    let join = |parts: Vec<Fields>| Vec::from_iter(parts.into_iter().flat_map(|fields| fields.0));
    tercet_proto::fuzzing::open_state(&join(input.0), &input.1.0, &join(input.2));
});
