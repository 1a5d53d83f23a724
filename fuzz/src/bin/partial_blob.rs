//! Resumes a blob from a damaged data file and a damaged tree file. Only intact pieces may be recovered.

#![no_main]

/// Each change is an offset modulo the length of `file`, and the bytes to write there.
fn apply_changes(file: &mut [u8], changes: &[(u32, Vec<u8>)]) {
    for (offset, bytes) in changes {
        let start = *offset as usize % file.len();
        file[start..].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
    }
}

libfuzzer_sys::fuzz_target!(|changes: [Vec<(u32, Vec<u8>)>; 2]| {
    tercet_blob::fuzzing::check_recovery(|data, tree| {
        apply_changes(data, &changes[0]);
        apply_changes(tree, &changes[1]);
    })
});
