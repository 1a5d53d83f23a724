//! Parses a URI, alone and spliced into a valid one. Whatever parses must survive a round trip.

#![no_main]

use std::sync::LazyLock;

use tercet_proto::{NodeKey, Uri};

static VALID_URI: LazyLock<String> = LazyLock::new(|| {
    let addresses = ["192.0.2.1:7000", "host.test:7000"].map(|text| text.parse().expect("the address is valid"));
    Uri::new(&NodeKey::from_bytes([1; 32]), "name", addresses).expose()
});

libfuzzer_sys::fuzz_target!(|input: (u8, u8, &str)| {
    let (start, end, text) = input;
    let (prefix, suffix) = (VALID_URI.get(..start.into()), VALID_URI.get(end.into()..));
    if let Ok(uri) = [prefix.unwrap_or_default(), text, suffix.unwrap_or_default()].concat().parse::<Uri>() {
        assert_eq!(uri.expose().parse::<Uri>().expect("the text form parses").expose(), uri.expose());
    }
});
