//! Reads whose result is MessagePack, for the Python package.
//!
//! UniFFI's generated Python decodes a record field by field in the interpreter, and `msgpack` decodes
//! it in C (see `journal/interfaces.md`). A record is an array of its fields.

use serde::Serialize;

use crate::{Device, HomestateError, error::Result};

fn pack_record(record: &impl Serialize) -> Result<Vec<u8>> {
    rmp_serde::to_vec(record).map_err(|error| HomestateError::Internal(error.to_string()))
}

#[uniffi::export]
impl Device {
    /// `get_item` as MessagePack.
    pub fn get_packed_item(&self, key: String) -> Result<Vec<u8>> {
        pack_record(&self.get_item(key)?)
    }

    /// `list_items` as MessagePack.
    pub fn list_packed_items(&self, prefix: String) -> Result<Vec<u8>> {
        pack_record(&self.list_items(prefix)?)
    }

    /// `list_item_page` as MessagePack.
    pub fn list_packed_item_page(&self, prefix: String, after_key: Option<String>, limit: u32) -> Result<Vec<u8>> {
        pack_record(&self.list_item_page(prefix, after_key, limit)?)
    }

    /// `list_conflict_page` as MessagePack.
    pub fn list_packed_conflict_page(&self, after_key: Option<String>, limit: u32) -> Result<Vec<u8>> {
        pack_record(&self.list_conflict_page(after_key, limit)?)
    }

    /// `list_conflicts` as MessagePack.
    pub fn list_packed_conflicts(&self) -> Result<Vec<u8>> {
        pack_record(&self.list_conflicts()?)
    }
}
