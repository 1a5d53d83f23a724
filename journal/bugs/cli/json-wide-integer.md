# `tercet call` changed an integer above 2^64

**Found by** a model that tested the operator's tools.

**Symptom.** `18446744073709551617` arrived as a float, with status 0.

**Cause.** `serde_json` parses such a number as `f64`.

**Fix.** A second pass over the raw text restores integers as `i128`, or refuses them before any call.
`arbitrary_precision` was rejected, since Cargo would enable it for every crate of a build.

**Tests.** `send_an_integer_exactly_or_refuse_it`, `copy_messages_between_files`.
