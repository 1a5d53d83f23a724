//! Access to internals for the targets in `fuzz/`. Each function panics if a check fails.

use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::content::Content;
use crate::layout::{Layout, MAX_PIECE_COUNT};
use crate::piece_set::PieceSet;
use crate::storage::MemoryStorage;
use crate::{Description, Storage};

const LENGTH: usize = 300_000;

static BYTES: LazyLock<Vec<u8>> = LazyLock::new(|| (0..LENGTH).map(|index| (index % 251) as u8).collect());
/// Filled by the initialization of `CONTENT`.
static TREE: LazyLock<Arc<MemoryStorage>> = LazyLock::new(|| {
    let layout = Layout::new(LENGTH as u64).expect("the length is valid");
    MemoryStorage::with_length(layout.tree().outboard_size()).expect("the tree fits in memory").into()
});
static CONTENT: LazyLock<Content> = LazyLock::new(|| {
    let storage = Arc::new(MemoryStorage::from_bytes(BYTES.clone().into()));
    Content::from_storage(storage, TREE.clone(), LENGTH as u64, &CancellationToken::new()).expect("memory can be read")
});

/// Whatever decodes as a set of pieces must encode to the same bytes.
pub fn check_piece_set(bytes: &[u8], piece_count: usize) {
    let piece_count = piece_count.min(MAX_PIECE_COUNT as usize);
    if let Ok(pieces) = PieceSet::decode(bytes, piece_count) {
        assert_eq!(pieces.encode(), bytes);
        assert!(pieces.ones().all(|index| index < piece_count));
    }
}

/// Decodes one piece of a fixed blob after `edit`, for an announced length that is wrong by `length_error`. Only true bytes may
/// be written, and the last piece must fail if the length is false.
pub fn check_segment(piece_index: usize, length_error: i64, edit: impl FnOnce(&mut Vec<u8>)) {
    let length = (LENGTH as u64).wrapping_add_signed(length_error);
    let Some(layout) = Layout::new(length).ok().filter(|layout| layout.piece_count() > 0) else { return };
    let find_segment = |layout: Layout| {
        let mut pieces = PieceSet::empty(layout.piece_count());
        pieces.insert(piece_index.min(layout.piece_count() - 1));
        layout.list_segments(&pieces, 0).last().expect("a piece has a segment")
    };
    let mut original = Vec::new();
    CONTENT.encode_segment(&find_segment(CONTENT.layout()), &mut original).expect("memory can be read");
    let (mut encoded, segment) = (original.clone(), find_segment(layout));
    edit(&mut encoded);
    encoded.resize(layout.compute_encoded_length(&segment), 0);

    let (data, tree) = (Arc::<Writes>::default(), Arc::<Writes>::default());
    let copy =
        Content::new(Description { length, ..CONTENT.description() }, data.clone(), tree).expect("the length is valid");
    let is_accepted = copy.decode_segment(segment.clone(), &encoded[..]).is_ok();
    assert!(data.0.lock().iter().all(|(offset, bytes)| BYTES[*offset as usize..].starts_with(bytes)));
    assert!(length_error != 0 || is_accepted == (encoded == original));
    assert!(length_error == 0 || segment.end < length || !is_accepted);
}

/// Resumes a copy of the fixed blob after `edit_files` has changed its data and its tree. Only intact pieces may be recovered,
/// and all of them if the tree is intact.
pub fn check_recovery(edit_files: impl FnOnce(&mut [u8], &mut [u8])) {
    let (description, mut original_tree) =
        (CONTENT.description(), vec![0; CONTENT.layout().tree().outboard_size() as usize]);
    TREE.read_at(0, &mut original_tree).expect("memory can be read");
    let (mut data, mut tree) = (BYTES.clone(), original_tree.clone());
    edit_files(&mut data, &mut tree);
    let create_storage = |bytes: &[u8]| Arc::new(MemoryStorage::from_bytes(bytes.to_vec().into()));
    let mut copy =
        Content::new(description, create_storage(&data), create_storage(&tree)).expect("the length is valid");
    copy.recover_pieces(&CancellationToken::new()).expect("memory can be read");
    let recovered_indexes = Vec::from_iter(copy.pieces().ones());
    for index in 0..copy.layout().piece_count() {
        let Range { start, end } = copy.layout().to_byte_range(index..index + 1);
        let is_intact = data[start as usize..end as usize] == BYTES[start as usize..end as usize];
        match recovered_indexes.contains(&index) {
            true => assert!(is_intact, "the damaged piece {index} was recovered"),
            false => assert!(!is_intact || tree != original_tree, "the intact piece {index} was not recovered"),
        }
    }
}

#[derive(Default)]
struct Writes(Mutex<Vec<(u64, Vec<u8>)>>);

impl Storage for Writes {
    fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.lock().push((offset, data.to_vec()));
        Ok(())
    }
}
