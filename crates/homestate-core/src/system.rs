//! System items: household state that the store itself keeps in the log.
//!
//! Their keys start with [`PREFIX`], which no user key may contain. A value is one format version
//! byte and a `postcard` document. A system item has more than one live version only after a
//! restore, so each type states how its versions merge.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, Position, Result,
    item::{Basis, Item, PreparedWrite},
    view::{ItemView, Transaction},
};

pub const PREFIX: char = '\0';
/// Holds the highest position of a purged tombstone.
pub const PURGE_HORIZON_KEY: &str = "\0purge";
/// Holds the position of the last recovery's end. A receiver behind it gets a staged catch-up,
/// because it may hold superseded writes that the log counts as seen but never got back.
pub(crate) const REPAIR_HORIZON_KEY: &str = "\0repair";
const FORMAT_VERSION: u8 = 1;

#[inline]
pub fn is_system_key(key: &str) -> bool {
    key.starts_with(PREFIX)
}

pub fn encode_value<T: Serialize>(value: &T) -> Result<Bytes> {
    Ok(postcard::to_extend(value, vec![FORMAT_VERSION])?.into())
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, document)) => Ok(postcard::from_bytes(document)?),
        other => Err(Error::Malformed(format!(
            "system item has format version {:?}; this release reads version {FORMAT_VERSION}",
            other.map(|(version, _)| version)
        ))),
    }
}

/// Decodes the live puts of `item` and combines them with `merge`.
pub fn decode_item<T: DeserializeOwned>(item: &Item, merge: impl Fn(T, T) -> T) -> Result<Option<T>> {
    item.iter_values().try_fold(None, |merged, bytes| {
        let value = decode_value(bytes)?;
        Ok(Some(match merged {
            Some(merged) => merge(merged, value),
            None => value,
        }))
    })
}

/// Reads the system item at `key`, combining concurrent versions with `merge`.
pub fn read_value<T: DeserializeOwned>(
    view: &mut (impl ItemView + ?Sized),
    key: &str,
    merge: impl Fn(T, T) -> T,
) -> Result<Option<T>> {
    decode_item(&view.get_item(key)?, merge)
}

/// Replaces every live version of the system item at `key`.
pub fn write_value<T: Serialize>(transaction: &mut (impl Transaction + ?Sized), key: &str, value: &T) -> Result<()> {
    replace_item(transaction, key, Some(encode_value(value)?))
}

pub fn delete_value(transaction: &mut (impl Transaction + ?Sized), key: &str) -> Result<()> {
    replace_item(transaction, key, None)
}

fn replace_item(transaction: &mut (impl Transaction + ?Sized), key: &str, value: Option<Bytes>) -> Result<()> {
    let basis = Basis { supersedes: transaction.get_item(key)?.get_version_ids(), read_position: 0 };
    transaction.write(PreparedWrite { key: key.to_owned(), value, basis }).map(drop)
}

/// Returns the highest position of a purged tombstone, or 0.
pub fn get_purge_horizon(view: &mut (impl ItemView + ?Sized)) -> Result<Position> {
    Ok(read_value(view, PURGE_HORIZON_KEY, Position::max)?.unwrap_or(0))
}

/// Returns the position at which the last recovery after a cloud restore ended, or 0.
pub(crate) fn get_repair_horizon(view: &mut (impl ItemView + ?Sized)) -> Result<Position> {
    Ok(read_value(view, REPAIR_HORIZON_KEY, Position::max)?.unwrap_or(0))
}
