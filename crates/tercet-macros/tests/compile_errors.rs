//! The diagnostics of `#[tercet::interface]`. Set `TRYBUILD=overwrite` to update the expected output.

#[test]
fn invalid_interfaces_have_clear_errors() {
    trybuild::TestCases::new().compile_fail("tests/compile_fail/*.rs");
}
