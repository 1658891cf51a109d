//! Moves a shard between nodes as a byte stream that can be read and resumed at any offset.
//!
//! The stream is the length of a header, the header, and the files that the header lists. Neither
//! side holds more than one chunk of the files in memory. The ids of the households that are sent with their damage, if
//! any, follow the header in its document.

mod export;
mod import;

use homestate_core::HouseholdId;
use serde::{Deserialize, Serialize};

pub use self::{export::ShardExport, import::ShardImport};
use crate::{
    format::{catalog::LogState, file::FileExtent},
    outbox_index::OutboxIndex,
    shard_record::ShardRecord,
};

#[derive(Serialize, Deserialize)]
struct Header {
    shard: u32,
    applied_index: u64,
    households: Vec<(HouseholdId, LogState, Vec<FileExtent>)>,
    record: ShardRecord,
    outbox_index: OutboxIndex,
}
