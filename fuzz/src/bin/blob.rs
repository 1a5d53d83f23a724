//! Parses what the peers of a blob send: sets of pieces, segments with their proofs, locations and hashes.

#![no_main]

use arbitrary::Arbitrary;
use tercet_blob::{BlobHash, Location, fuzzing};
use tercet_fuzz::Edit;

#[derive(Arbitrary, Debug)]
enum Input<'a> {
    Pieces { piece_count: u16, bytes: &'a [u8] },
    Segment { piece_index: u16, length_error: (i16, u8), edits: Vec<Edit>, changed_byte: Option<(u32, u8)> },
    Text(&'a str),
}

libfuzzer_sys::fuzz_target!(|input: Input| match input {
    Input::Pieces { piece_count, bytes } => fuzzing::check_piece_set(bytes, piece_count.into()),
    Input::Segment { piece_index, length_error: (mantissa, exponent), edits, changed_byte } => {
        fuzzing::check_segment(piece_index.into(), i64::from(mantissa) << (exponent % 48), |bytes| {
            if let Some((index, value)) = changed_byte {
                let index = index as usize % bytes.len();
                bytes[index] = value;
            }
            edits.iter().for_each(|edit| edit.apply_to(bytes));
        })
    }
    Input::Text(text) => {
        assert!(text.parse::<Location>().ok().is_none_or(|location| location.to_string() == text));
        assert!(text.parse::<BlobHash>().ok().is_none_or(|hash| hash.to_string().eq_ignore_ascii_case(text)));
    }
});
