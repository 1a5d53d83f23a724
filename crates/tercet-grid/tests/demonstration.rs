//! Runs the demonstration as a user does.

use std::process::Command;

#[test]
fn demonstration_runs_the_programs_that_it_builds_and_removes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tercet-grid"));
    let output = command.current_dir(&directory).env("TMPDIR", directory.path()).output().unwrap();

    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    assert!(text.matches("fib(30) = 832040").count() == 3 && text.contains("Verdict: pass"), "{text}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
