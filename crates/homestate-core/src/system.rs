//! System items: household state that the store itself keeps in the log.
//!
//! Their keys start with [`PREFIX`], which no user key may contain. A value is its type's format
//! version byte and a `postcard` document. A system item has more than one live version only after a
//! restore, and [`SystemKey`] states how they merge.

mod keys;

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

pub use self::keys::{Audience, Declaration, MergeRule, SystemKey, Writer};
use crate::{
    Error, Position, Result,
    encoding::append_document,
    erasure::Erasures,
    item::{CausalContext, Item, PreparedWrite},
    token::Read,
    view::{ItemView, Transaction},
};

pub const PREFIX: char = '\0';
/// Holds the highest position of a purged tombstone.
pub const PURGE_HORIZON_KEY: &str = SystemKey::PurgeHorizon.get_key();
/// Written by a repair whose reupload may lack the markers of a forbidden write. Only its position matters.
pub const DAMAGED_REPORT_KEY: &str = SystemKey::DamagedReport.get_key();
/// Holds the position of the last reupload's end. A receiver behind it gets a staged catch-up,
/// because it may hold superseded writes that the log counts as seen but never got back.
pub const REPAIR_HORIZON_KEY: &str = SystemKey::RepairHorizon.get_key();
/// Written with each retirement that may change a user item's values. It is `false` for an erasure, whose record says more.
pub const RETIREMENT_KEY: &str = SystemKey::Retirement.get_key();
/// Holds the progress of a running reupload. Format version 1 chose the key.
pub const REUPLOAD_KEY: &str = SystemKey::Reupload.get_key();

/// Holds an action's record, or a ledger with a few accounts, without a reallocation.
const TYPICAL_VALUE_BYTES: usize = 256;

/// A type that is stored as the value of a system item.
///
/// `postcard` has no optional fields, so any change to the type, or to a type in it, needs a new
/// [`Self::FORMAT_VERSION`]. An offline device may upload an older version years later, so
/// [`Self::decode_older`] keeps a decoder for every released one.
pub trait SystemValue: Serialize + DeserializeOwned {
    const FORMAT_VERSION: u8 = 1;

    /// Converts a `document` whose `version` is at least 1 and below [`Self::FORMAT_VERSION`].
    fn decode_older(version: u8, _document: &[u8]) -> Result<Self> {
        Err(build_version_error::<Self>(Some(version)))
    }

    /// Appends what only the item has, after the document. Its decoder is [`Self::decode_current`].
    fn append_trailer(&self, _bytes: &mut Vec<u8>) -> Result<()> {
        Ok(())
    }

    fn decode_current(document: &[u8]) -> Result<Self> {
        Ok(postcard::from_bytes(document)?)
    }
}

impl SystemValue for bool {}
impl SystemValue for i64 {}
impl SystemValue for u64 {}
impl SystemValue for crate::HouseholdId {}
impl SystemValue for crate::batch::Batch {}
impl SystemValue for crate::knowledge::VersionVector {}

#[inline]
pub fn is_system_key(key: &str) -> bool {
    key.starts_with(PREFIX)
}

pub fn encode_value<T: SystemValue>(value: &T) -> Result<Bytes> {
    let mut bytes = Vec::with_capacity(TYPICAL_VALUE_BYTES);
    bytes.push(T::FORMAT_VERSION);
    append_document(&mut bytes, value)?;
    value.append_trailer(&mut bytes)?;
    Ok(bytes.into())
}

pub fn decode_value<T: SystemValue>(bytes: &[u8]) -> Result<T> {
    match bytes.split_first() {
        Some((&version, document)) if version == T::FORMAT_VERSION => T::decode_current(document),
        Some((&version, document)) if (1..T::FORMAT_VERSION).contains(&version) => T::decode_older(version, document),
        _ => Err(build_version_error::<T>(bytes.first().copied())),
    }
}

fn build_version_error<T: SystemValue>(version: Option<u8>) -> Error {
    let (name, latest) = (std::any::type_name::<T>(), T::FORMAT_VERSION);
    Error::Malformed(match version {
        Some(version) => format!("system item {name} has format version {version}; this release reads 1 to {latest}"),
        None => format!("system item {name} is empty"),
    })
}

/// Decodes the live puts of `item` and combines them with `merge`.
pub fn decode_item<T: SystemValue>(item: &Item, merge: impl Fn(T, T) -> T) -> Result<Option<T>> {
    item.iter_values().try_fold(None, |merged, bytes| {
        let value = decode_value(bytes)?;
        Ok(Some(match merged {
            Some(merged) => merge(merged, value),
            None => value,
        }))
    })
}

/// Reads the system item at `key`, combining concurrent versions with `merge`.
pub fn read_value<T: SystemValue>(
    view: &mut (impl ItemView + ?Sized),
    key: &str,
    merge: impl Fn(T, T) -> T,
) -> Result<Option<T>> {
    debug_assert!(SystemKey::check_declaration(key, |kind| kind.merge_rule == MergeRule::ByValue), "{key:?}");
    with_item(view, key, |_, item| decode_item(item, merge))
}

/// Reads a system item whose rule is [`MergeRule::First`].
pub fn read_first_value<T: SystemValue>(view: &mut (impl ItemView + ?Sized), key: &str) -> Result<Option<T>> {
    debug_assert!(SystemKey::check_declaration(key, |kind| kind.merge_rule == MergeRule::First), "{key:?}");
    with_item(view, key, |_, item| decode_item(item, |first, _| first))
}

/// Calls `read` with the item at `key`, which it does not copy if the view has it cached.
pub(crate) fn with_item<V: ItemView + ?Sized, T>(
    view: &mut V,
    key: &str,
    read: impl FnOnce(&V, &Item) -> Result<T>,
) -> Result<T> {
    if let Some(item) = view.find_cached_item(key) {
        return read(view, item);
    }
    let item = view.get_item(key)?;
    read(view, &item)
}

/// Replaces every live version of the system item at `key`.
pub fn write_value<T: SystemValue>(transaction: &mut (impl Transaction + ?Sized), key: &str, value: &T) -> Result<()> {
    replace_item(transaction, key, Some(encode_value(value)?))
}

pub fn delete_value(transaction: &mut (impl Transaction + ?Sized), key: &str) -> Result<()> {
    replace_item(transaction, key, None)
}

fn replace_item(transaction: &mut (impl Transaction + ?Sized), key: &str, value: Option<Bytes>) -> Result<()> {
    let supersedes = with_item(transaction, key, |_, item| Ok(item.get_version_ids()))?;
    let basis = CausalContext { supersedes, read_position: 0 };
    transaction.write(PreparedWrite { key: key.to_owned(), value, basis }).map(drop)
}

/// Returns the highest position of a purged tombstone, or 0.
pub fn get_purge_horizon(view: &mut (impl ItemView + ?Sized)) -> Result<Position> {
    Ok(read_value(view, PURGE_HORIZON_KEY, Position::max)?.unwrap_or(0))
}

fn is_erasure_retirement(live: &crate::item::LiveVersion) -> bool {
    live.value.as_ref().is_some_and(|value| decode_value(value) == Ok(false))
}

/// Resets every change feed of a device of release 0.4.0, which does not compare their prefixes with the erasure's record.
/// The version of the last other retirement stays beside this one.
pub fn record_erasure_retirement(transaction: &mut (impl Transaction + ?Sized)) -> Result<()> {
    let versions = transaction.get_item(RETIREMENT_KEY)?.versions;
    let supersedes = versions.iter().filter(|live| is_erasure_retirement(live)).map(|live| live.version).collect();
    let (key, basis) = (RETIREMENT_KEY.to_owned(), CausalContext { supersedes, read_position: 0 });
    transaction.write(PreparedWrite { key, value: Some(encode_value(&false)?), basis }).map(drop)
}

/// Returns the position from which on every change of a user item, other than an erasure, is a put or a delete in the log.
fn get_change_horizon(view: &mut (impl ItemView + ?Sized)) -> Result<Position> {
    let versions = view.get_item(RETIREMENT_KEY)?.versions;
    let retirements = versions.iter().filter(|live| !is_erasure_retirement(live)).filter_map(|live| live.position);
    Ok(retirements.fold(get_purge_horizon(view)?, Position::max))
}

/// Reports whether the log has each change under the stored `prefix` after `position` as a put or a delete. A change feed is
/// reset otherwise.
pub fn has_all_changes(view: &mut (impl ItemView + ?Sized), prefix: &str, position: Position) -> Result<bool> {
    // After a rewind a horizon may be past the head, and a record has no position.
    Ok(position >= view.get_knowledge()?.cursor.position
        || (position >= get_change_horizon(view)?
            && !Erasures::load_after(view, position)?.may_affect(&Read::for_prefix(prefix, false), position)))
}

/// Returns the position at which the last reupload after a cloud restore ended, or 0.
pub fn get_repair_horizon(view: &mut (impl ItemView + ?Sized)) -> Result<Position> {
    Ok(read_value(view, REPAIR_HORIZON_KEY, Position::max)?.unwrap_or(0))
}

/// Reports whether the log ends within a reupload, so that its items are not causally closed. Any
/// request to the authority is answered only after the reupload's end.
pub fn is_reupload_running(view: &mut (impl ItemView + ?Sized)) -> Result<bool> {
    Ok(!view.get_item(REUPLOAD_KEY)?.is_absent())
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Extended(u64, Option<u64>);

    impl SystemValue for Extended {
        const FORMAT_VERSION: u8 = 2;

        fn decode_older(_version: u8, document: &[u8]) -> Result<Self> {
            Ok(Self(postcard::from_bytes(document)?, None))
        }
    }

    #[test]
    fn older_version_is_converted_and_newer_one_is_rejected() {
        let (older, current) = (encode_value(&7u64).unwrap(), encode_value(&Extended(7, Some(8))).unwrap());
        assert_eq!(decode_value(&older), Ok(Extended(7, None)));
        assert_eq!(decode_value(&current), Ok(Extended(7, Some(8))));
        let error = decode_value::<u64>(&current).unwrap_err().to_string();
        assert!(error.contains("format version 2; this release reads 1 to 1"), "{error}");
        assert!(decode_value::<Extended>(&[0, 7]).is_err() && decode_value::<Extended>(&[]).is_err());
    }
}
