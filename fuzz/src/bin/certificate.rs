//! Parses the binary and text forms of a certificate. Whatever parses must survive a round trip.

#![no_main]

use tercet_proto::Certificate;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let text = format!("tercet-certificate1:{}", String::from_utf8_lossy(input));
    for certificate in [Certificate::from_bytes(input), text.parse()].into_iter().flatten() {
        let reparsed: Certificate = certificate.to_string().parse().expect("the text form parses");
        assert_eq!(reparsed.to_bytes(), certificate.to_bytes());
    }
});
