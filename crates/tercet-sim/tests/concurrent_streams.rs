//! Streams stay whole, and every table empties, while secondary connections open, stall and are reset.

#[test]
fn seeded_batch_passes_with_concurrent_streams() {
    let report = tercet_sim::run_seeds(0..60, 2, 1, |seed| tercet_sim::run_seed_with_concurrent_streams(seed, false).1);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    for expected in ["secondary connections", "fault: ConnectionLoss", "stream: Ok"] {
        assert!(report.coverage.get(expected).is_some_and(|&count| count > 0), "{expected}: {:#?}", report.coverage);
    }
}

#[test]
fn count_the_timeout_of_a_queued_stream_from_a_replay_through_a_partition() {
    for seed in [51_004_923, 51_010_082, 51_013_233, 51_017_548, 51_025_180] {
        tercet_sim::run_seed_with_concurrent_streams(seed, false).1.unwrap();
    }
}
