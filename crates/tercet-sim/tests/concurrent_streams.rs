//! Streams stay whole, and every table empties, while secondary connections open, stall and are reset.

#[test]
fn seeded_batch_passes_with_concurrent_streams() {
    let report = tercet_sim::run_seeds(0..60, 2, 1, |seed| tercet_sim::run_seed_with_concurrent_streams(seed, false).1);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    for expected in ["secondary connections", "fault: ConnectionLoss", "stream: Ok"] {
        assert!(report.coverage.get(expected).is_some_and(|&count| count > 0), "{expected}: {:#?}", report.coverage);
    }
}
