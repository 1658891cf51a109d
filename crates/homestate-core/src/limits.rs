//! Input limits. They are enforced before the local save, never during replication.

use std::marker::PhantomData;

use serde::{Deserialize, Deserializer, de};

use crate::{Error, Result, scope_id::ScopeId};

pub const MAX_KEY_BYTES: usize = 1024;
/// With the prefix of a named scope.
pub const MAX_STORED_KEY_BYTES: usize = MAX_KEY_BYTES + crate::scope_id::KEY_PREFIX_BYTES;
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// The nonce and the tag of a private scope's value.
pub const VALUE_OVERHEAD_BYTES: usize = 32;
/// Counts keys, values and [`WRITE_OVERHEAD_BYTES`] for each write.
pub const MAX_TRANSACTION_BYTES: usize = 8 << 20;
pub const WRITE_OVERHEAD_BYTES: usize = 16;
/// Follows from [`MAX_TRANSACTION_BYTES`], because no key is empty.
pub const MAX_WRITES_PER_TRANSACTION: usize = MAX_TRANSACTION_BYTES / (WRITE_OVERHEAD_BYTES + 1);
/// Far above the limit of any other list of a request, whose validation names that limit.
pub const MAX_PARSED_ENTRIES: usize = 100_000;
pub const MAX_READS_PER_ACTION: usize = 10_000;
/// Bounds the prefixes of a [`crate::delegation::Delegation`]. Each adds a system write to its transaction.
pub const MAX_ALLOWED_PREFIXES: usize = 256;
pub const MAX_DEVICES_PER_HOUSEHOLD: usize = 64;
pub const MAX_NAME_BYTES: usize = 256;
/// A page ends after the item with which its values reach this size.
pub const MAX_PAGE_VALUE_BYTES: usize = 4 << 20;
/// Bounds the decompressed values of one batch: one full transaction after a full batch.
pub const MAX_BATCH_VALUE_BYTES: usize = 2 * MAX_TRANSACTION_BYTES;
/// Bounds an action's reads, writes and payload together. The gate stores them in one batch, with its own indexes.
pub const MAX_ACTION_BYTES: usize = MAX_BATCH_VALUE_BYTES - MAX_VALUE_BYTES;
/// Bounds one encoded [`crate::wire::Message`].
pub const MAX_MESSAGE_BYTES: usize = 4 * MAX_TRANSACTION_BYTES;

/// Checks a user key: 1 to 1,024 bytes without control characters.
pub fn validate_key(key: &str) -> Result<()> {
    if key.is_empty() {
        return Err(Error::InvalidInput("key is empty".to_owned()));
    }
    validate_prefix(key)
}

/// Checks a user prefix, which may be empty.
pub fn validate_prefix(prefix: &str) -> Result<()> {
    validate_size("key", prefix.len(), MAX_KEY_BYTES)?;
    // Without a branch for each byte, so that it compiles to vector instructions.
    if prefix.bytes().fold(true, |is_printable, byte| is_printable & (b' '..=b'~').contains(&byte)) {
        return Ok(());
    }
    match prefix.chars().find(|character| character.is_control()) {
        Some(character) => {
            Err(Error::InvalidInput(format!("key {prefix:?} contains the control character {character:?}")))
        }
        None => Ok(()),
    }
}

/// As [`validate_prefix`], for the stored form of a key or a prefix of any scope.
pub fn validate_stored_prefix(prefix: &str) -> Result<()> {
    validate_prefix(ScopeId::split_key(prefix).map_or(prefix, |(_, rest)| rest))
}

/// Returns what a write counts toward [`MAX_TRANSACTION_BYTES`].
pub fn count_write_bytes(key: &str, value: Option<&[u8]>) -> usize {
    key.len() + value.map_or(0, <[u8]>::len) + WRITE_OVERHEAD_BYTES
}

/// Checks the stored keys, values and total size of one transaction. A delete has no value. The keys may be of any scope,
/// so a caller's key goes through [`validate_key`] first.
pub fn validate_transaction<'a>(writes: impl IntoIterator<Item = (&'a str, Option<&'a [u8]>)>) -> Result<()> {
    let mut total_bytes = 0;
    for (key, value) in writes {
        let value_bytes = value.map_or(0, <[u8]>::len);
        let scoped_key = ScopeId::split_key(key);
        validate_key(scoped_key.map_or(key, |(_, rest)| rest))?;
        let overhead_bytes = scoped_key.filter(|(id, _)| id.is_private()).map_or(0, |_| VALUE_OVERHEAD_BYTES);
        validate_size("value", value_bytes, MAX_VALUE_BYTES + overhead_bytes)?;
        total_bytes += count_write_bytes(key, value);
    }
    validate_size("transaction", total_bytes, MAX_TRANSACTION_BYTES)
}

pub fn validate_size(name: &str, byte_count: usize, limit: usize) -> Result<()> {
    if byte_count > limit {
        return Err(Error::InvalidInput(format!("{name} is {byte_count} bytes; the limit is {limit} bytes")));
    }
    Ok(())
}

pub(crate) fn validate_count(field: &str, count: usize, limit: usize) -> Result<()> {
    if count > limit {
        return Err(Error::InvalidInput(format!("{field} has {count} entries; the limit is {limit}")));
    }
    Ok(())
}

/// Fails at the entry after `MAX_COUNT`, so that an oversized list is not parsed into many times the size of its text.
pub fn deserialize_list<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MAX_COUNT: usize>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct ListVisitor<T>(usize, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> de::Visitor<'de> for ListVisitor<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("a sequence")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut access: A) -> Result<Vec<T>, A::Error> {
            let mut entries = Vec::with_capacity(access.size_hint().unwrap_or(0).min(MAX_READS_PER_ACTION));
            while let Some(entry) = access.next_element()? {
                if entries.len() == self.0 {
                    return Err(de::Error::custom(format!("the list exceeds its limit with over {} entries", self.0)));
                }
                entries.push(entry);
            }
            Ok(entries)
        }
    }
    deserializer.deserialize_seq(ListVisitor(MAX_COUNT, PhantomData))
}

/// [`deserialize_list`] with [`MAX_PARSED_ENTRIES`].
pub fn deserialize_short_list<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserialize_list::<_, _, MAX_PARSED_ENTRIES>(deserializer)
}
