//! A call runs at most once, and its outcome is honest, whatever the giver of a promise answers.

#[test]
fn seeded_batch_passes_with_lying_givers() {
    let report = tercet_sim::run_seeds(0..150, 2, 1, tercet_sim::run_seed_with_lying_givers);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    for expected in ["lie: Placeholder", "lie: Certificate"] {
        assert!(report.coverage.get(expected).is_some_and(|&count| count > 0), "{expected}: {:#?}", report.coverage);
    }
}
