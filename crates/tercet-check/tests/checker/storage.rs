//! The stored log and the JSON Lines form.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tercet_check::{
    Event, NodeName, ObjectId, Options, Recorder, Verdict, check_directory, list_logs, read_log, seal_directory,
};

use crate::generator::{Workload, generate_histories};
use crate::store_histories;

/// The test starts a copy of itself as the writer, and kills it while it records.
#[test]
fn every_recorded_event_survives_a_kill() {
    const DIRECTORY_VARIABLE: &str = "TERCET_TEST_HISTORY_DIRECTORY";
    const ANNOUNCED_COUNT: u64 = 50_000;
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        let recorder = Recorder::create(directory.as_ref(), NodeName::default()).unwrap();
        for id in 1..100 * ANNOUNCED_COUNT {
            recorder.record(Event::Create { object: ObjectId(id) });
            if id == ANNOUNCED_COUNT {
                eprintln!("recorded");
            }
        }
        return;
    }

    let directory = tempfile::tempdir().unwrap();
    let mut writer = Command::new(env::current_exe().unwrap())
        .args(["every_recorded_event_survives_a_kill", "--nocapture"])
        .env(DIRECTORY_VARIABLE, directory.path())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let announcement = BufReader::new(writer.stderr.as_mut().unwrap()).lines().next();
    writer.kill().unwrap();
    writer.wait().unwrap();
    assert_eq!(announcement.unwrap().unwrap(), "recorded");

    let path = &list_logs(directory.path()).unwrap()[0];
    assert!(read_log(path).unwrap().truncated, "an unsealed log without Exit may have lost events");
    seal_directory(directory.path()).unwrap();
    let history = read_log(path).unwrap();
    assert!(!history.truncated && history.records.len() as u64 >= ANNOUNCED_COUNT);
    for (record, id) in history.records.iter().zip(1..) {
        assert_eq!(record.event, Event::Create { object: ObjectId(id) });
    }
}

#[test]
fn damaged_log_is_read_as_a_truncated_prefix() {
    let histories = generate_histories(&Workload { gift_count: 400, ..Workload::default() }, 1);
    let directory = store_histories(&histories[1..2]);
    seal_directory(directory.path()).unwrap();
    let path = &list_logs(directory.path()).unwrap()[0];
    assert_eq!(read_log(path).unwrap(), histories[1]);

    let original_bytes = fs::read(path).unwrap();
    let used_page_count = original_bytes.iter().rposition(|&byte| byte != 0).unwrap() / 4096;
    assert!(used_page_count > 32, "expected more than two chunks");
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..100 {
        let mut bytes = original_bytes.clone();
        let offset = random.random_range(1..used_page_count) * 4096;
        if random.random() {
            bytes[offset..][..4096].fill(0);
        } else {
            bytes.truncate(offset + random.random_range(1..4096));
        }
        fs::write(path, bytes).unwrap();
        let history = read_log(path).unwrap();
        assert!(history.truncated && histories[1].records.starts_with(&history.records), "offset {offset}");
    }
}

#[test]
fn interrupted_copy_of_a_sealed_directory_is_inconclusive() {
    let histories = generate_histories(&Workload { gift_count: 400, ..Workload::default() }, 1);
    // Releases up to 0.2.0 wrote an empty seal, which cannot show that a whole log is absent.
    for (length, is_seal_empty) in
        [(Some(65_536), false), (Some(0), false), (None, false), (Some(65_536), true), (Some(0), true)]
    {
        let directory = store_histories(&histories);
        seal_directory(directory.path()).unwrap();
        if is_seal_empty {
            fs::write(directory.path().join("sealed"), "").unwrap();
        }
        let get_verdict = || check_directory(directory.path(), &Options::default()).unwrap().verdict;
        assert_eq!(get_verdict(), Verdict::Pass);
        let path = directory.path().join(format!("{}.history", histories[1].node));
        match length {
            Some(length) => fs::File::options().write(true).open(path).unwrap().set_len(length).unwrap(),
            None => fs::remove_file(path).unwrap(),
        }
        assert_eq!(get_verdict(), Verdict::Inconclusive, "length={length:?} is_seal_empty={is_seal_empty}");
    }
}

#[test]
fn sealed_log_whose_end_is_zeros_is_inconclusive() {
    let histories = generate_histories(&Workload::default(), 1);
    let directory = store_histories(&histories);
    seal_directory(directory.path()).unwrap();
    let path = directory.path().join(format!("{}.history", histories[1].node));
    let mut bytes = fs::read(&path).unwrap();
    let end = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    // Some of these offsets lie between two records.
    for offset in (end - 100..=end).rev() {
        bytes[offset] = 0;
        fs::write(&path, &bytes).unwrap();
        let verdict = check_directory(directory.path(), &Options::default()).unwrap().verdict;
        assert_eq!(verdict, Verdict::Inconclusive, "offset={offset}");
    }
}

#[test]
fn recorder_never_overwrites_a_log() {
    let directory = tempfile::tempdir().unwrap();
    Recorder::create(directory.path(), NodeName::default()).unwrap();
    let error = Recorder::create(directory.path(), NodeName::default()).unwrap_err();
    assert!(error.to_string().contains("n0@0.history"), "{error}");
}

#[test]
fn import_restores_an_export() {
    let mut histories = generate_histories(&Workload { failure_share: 0.05, ..Workload::default() }, 2);
    histories[3].truncated = true;
    let mut json = Vec::new();
    histories.iter().for_each(|history| tercet_check::export_history(history, &mut json).unwrap());
    assert_eq!(tercet_check::import_histories(&json[..]).unwrap(), histories);
}

#[test]
fn damaged_compact_file_is_an_error() {
    let directory = store_histories(&generate_histories(&Workload::default(), 3));
    let path = directory.path().join("machine.compact");
    tercet_check::compact_directory(directory.path(), &path, &Options::default()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[200] ^= 1;
    fs::write(&path, bytes).unwrap();
    let error = tercet_check::check_compacted(&[path], &Options::default()).unwrap_err();
    assert!(error.to_string().contains("machine.compact"), "{error}");
}

#[test]
fn merge_refuses_a_repeated_file_and_a_bound_that_it_cannot_check() {
    let directory = store_histories(&generate_histories(&Workload::default(), 3));
    let path = directory.path().join("machine.compact");
    let compacted = Options { slack: Duration::from_secs(4), ..Options::default() };
    tercet_check::compact_directory(directory.path(), &path, &compacted).unwrap();
    let merge_copies = |count, options| tercet_check::check_compacted(&vec![path.clone(); count], &options);
    for options in [Options::default(), compacted] {
        assert_eq!(merge_copies(1, options).unwrap().verdict, Verdict::Pass);
    }
    for (count, options, expected) in [
        (2, Options::default(), "also in"),
        (1, Options { max_gift_delay: Some(Duration::from_secs(5)), ..Options::default() }, "max_gift_delay"),
        (1, Options { handoff_timeout: Duration::from_millis(100), ..Options::default() }, "handoff_timeout"),
    ] {
        let error = merge_copies(count, options).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
