//! Lets a write replace that of its caller's own action, which the gate has committed ahead of the device's download.
//!
//! A write can supersede only versions that its replica has. So its transaction also has items that name the action's
//! versions. The authority retires those versions and deletes the items.

use serde::{Deserialize, Serialize};

use crate::{
    Result, Version,
    limits::{MAX_TRANSACTION_BYTES, WRITE_OVERHEAD_BYTES},
    system::{self, SystemKey},
    view::Transaction,
};

pub const OVERWRITES_PREFIX: &str = SystemKey::Overwrites.get_prefix();
/// Per item, which then fits the limit of a value.
pub const MAX_OVERWRITES: usize = 256;
/// Per transaction, which then fits a batch. Any further version stays as a conflict.
const MAX_TOTAL_BYTES: usize = MAX_TRANSACTION_BYTES / 2;

/// The replaced versions, each with its key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overwrites(pub Vec<(String, Version)>);

impl system::SystemValue for Overwrites {}

impl Overwrites {
    /// Call it in the transaction that has written the keys.
    pub fn store(&self, transaction: &mut dyn Transaction) -> Result<()> {
        let mut byte_count = 0;
        for chunk in self.0.chunks(MAX_OVERWRITES) {
            byte_count += chunk.iter().map(|(key, _)| key.len() + WRITE_OVERHEAD_BYTES).sum::<usize>();
            if byte_count > MAX_TOTAL_BYTES {
                break;
            }
            system::write_value(transaction, &format!("{OVERWRITES_PREFIX}{}", chunk[0].1), &Self(chunk.to_vec()))?;
        }
        Ok(())
    }
}
