//! Detects damage to the store's files, and repairs it.
//!
//! | Damage | Found by | Repair |
//! |---|---|---|
//! | One bit of a page | the [`vfs`], at each read | corrected in memory at once, and on disk by the next sync |
//! | More of a page | the same | a rebuild |
//! | An outdated page | the same, from the [`page_table`] | a rebuild |
//! | Pages that contradict each other | the transaction that fails on them, or the [`index_check`] | a rebuild |
//! | A damaged, truncated or missing WAL or database | the [`witness`] and [`recovery`], at open | a rebuild |
//!
//! A rebuild [`salvage`]s the documents, the pending writes and the [`former_log`] into a new database
//! with an empty log. That store shows at most its [`former_items`] until a sync has fetched the log again,
//! a restored cloud has its [`lost_log`] back, and [`replay`] has put the pending writes back.

mod accepted_loss;
pub(crate) mod arrivals;
mod cells;
pub(crate) mod completion;
mod former_changes;
pub(super) mod former_items;
mod former_log;
mod image;
pub(super) mod index_check;
mod later_erasures;
pub(crate) mod lost_log;
mod monitor;
mod obsolete_documents;
pub(super) mod page;
mod page_table;
mod read_errors;
mod recovery;
pub(crate) mod repair;
mod replay;
mod reported_rules;
pub(crate) mod salvage;
pub(crate) mod salvaged_items;
pub(crate) mod skipped_writes;
pub(super) mod spare;
mod split_transactions;
pub(super) mod staged_writes;
pub(super) mod vfs;
mod wal;
mod wal_frames;
mod witness;

use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

pub(super) use self::{
    accepted_loss::ConfirmedWrites,
    image::{get_page_offset, open_existing, read_page_at},
    monitor::{LOCK_FILE, Monitor},
    read_errors::is_read_error,
    recovery::{discard_migrated_wal, prepare_wal, restore_first_page, seal_checkpointed_pages},
    repair::has_damaged_page,
    salvage::rebuild_files,
    salvaged_items::SalvagedItems,
    witness::Witness,
};
use crate::Result;

/// Appends a checksum to the encoding of `value`.
fn encode_checked(value: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_stdvec(value)?;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    Ok(bytes)
}

/// Returns `None` if `bytes` are damaged. They may have padding after the checksum.
fn decode_checked<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.starts_with(&xxh3_64(&bytes[..bytes.len() - rest.len()]).to_le_bytes()).then_some(value)
}
