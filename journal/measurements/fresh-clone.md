# A newcomer's first commands, in a fresh clone

**Conclusion.** The README's two commands, the tutorial and every installation work. Two documented commands failed, and are corrected.

The clones were of release 0.4.0 before its last fixes, outside any workspace, on Linux. The machine was overloaded, so the times say nothing.

| Step | Result |
|---|---|
| `cargo run --release -p tercet-grid` | Passes: 103 jobs, of which 32 outlived their scheduler and 5 were reassigned |
| `cargo test --workspace`, without root, and with only Rust and the system's programs on the path | 2,090 tests pass, and none fails |
| `docs/check-tutorial.sh` | Passes |
| `cargo install --locked --path` of `tercet-cli`, `-build`, `-check`, `-grid`, `-sim` and `-upgrade` | All install. The first four were started from another directory. `tercet-bench` was built and tested, but not installed. |
| `cargo package --workspace`, as in CONTRIBUTING.md | **Failed**: `tercet-grid`, which is not published, has a path dependency without a version |
| The same without the four unpublished crates | Six crates are packaged and verified |
| A new project with `tercet` and `tercet-blob` from the git URL | It distributes 20 MB to 20 nodes |
| `pip install ./crates/tercet-python` into a new environment | The example, a blocking call and a blob work from another directory |
| The example of `tercet host` | **Failed**: its key file did not exist. It now starts with `tercet keygen`. |
