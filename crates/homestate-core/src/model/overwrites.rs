//! Lets a write replace that of its caller's own action, which the gate has committed ahead of the device's download.
//!
//! A write can supersede only versions that its replica has. So its transaction also has an item that names the action's
//! version. The authority retires that version and deletes the item.

use serde::{Deserialize, Serialize};

use crate::{
    Result, Version,
    system::{self, SystemKey},
    view::Transaction,
};

pub const OVERWRITES_PREFIX: &str = SystemKey::Overwrites.get_prefix();
/// Per transaction. Any further version stays as a conflict.
pub const MAX_OVERWRITES: usize = 256;

/// The replaced versions, each with its key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overwrites(pub Vec<(String, Version)>);

impl system::SystemValue for Overwrites {}

impl Overwrites {
    /// Call it in the transaction that has written the keys.
    pub fn store(&self, transaction: &mut dyn Transaction) -> Result<()> {
        let Some((_, version)) = self.0.first() else { return Ok(()) };
        system::write_value(transaction, &format!("{OVERWRITES_PREFIX}{version}"), self)
    }
}
