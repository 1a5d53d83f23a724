//! The one way to write, synchronize, replace and identify a file, for streams, blobs, state directories and the build store.
//!
//! Every function here blocks.

mod directory;
mod durable_file;
mod file_id;
mod staged_file;

pub use self::directory::Directory;
pub use self::durable_file::DurableFile;
pub use self::file_id::{FileId, OpenFileId};
pub use self::staged_file::StagedFile;
