//! Compares a device's items with the authority's, one page at a time, without sending them.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{DeviceId, Position, Result, system, view::ItemView};

/// The system items precede the others.
pub const FIRST_AFTER_KEY: &str = SYSTEM_PREFIX;
const SYSTEM_PREFIX: &str = "\0";
const MAX_PAGE_PUTS: usize = 1024;
const MAX_PAGE_BYTES: usize = 1 << 20;
/// Bounds the memory of a page, whose values may be large.
const FETCH_ITEMS: usize = 16;

/// The items that follow `after_key` in a log that ends at `head`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageDigest {
    pub head: Position,
    pub after_key: String,
    /// Of the keys, and of the versions and values of the live puts that devices receive.
    pub digest: [u8; 32],
}

impl PageDigest {
    /// `view` must have no pending write. Also returns the `after_key` of the next page, if there is one.
    pub fn compute(view: &mut dyn ItemView, after_key: &str) -> Result<(Self, Option<String>)> {
        let prefix = if system::is_system_key(after_key) { SYSTEM_PREFIX } else { "" };
        let (mut hasher, mut last_key, mut put_count, mut byte_count) = (Sha256::new(), after_key.to_owned(), 0, 0);
        let next_key = 'page: loop {
            let items = view.list_items(prefix, Some(last_key.as_str()).filter(|key| *key != prefix), FETCH_ITEMS)?;
            for item in &items {
                last_key.clone_from(&item.key);
                for live in item.versions.iter().filter(|live| live.device != DeviceId::PRIVATE) {
                    let Some(value) = &live.value else { continue };
                    hasher.update(postcard::to_stdvec(&(&item.key, live.version, value.len()))?);
                    hasher.update(value);
                    (put_count, byte_count) = (put_count + 1, byte_count + value.len());
                }
                if put_count >= MAX_PAGE_PUTS || byte_count >= MAX_PAGE_BYTES {
                    break 'page Some(last_key);
                }
            }
            if items.len() < FETCH_ITEMS {
                break (!prefix.is_empty()).then(String::new);
            }
        };
        let head = view.get_knowledge()?.cursor.position;
        Ok((Self { head, after_key: after_key.to_owned(), digest: hasher.finalize().into() }, next_key))
    }

    /// Reports whether `view` has the same items, or returns `None` if its log ends elsewhere.
    pub fn compare(&self, view: &mut dyn ItemView) -> Result<Option<bool>> {
        if view.get_knowledge()?.cursor.position != self.head {
            return Ok(None);
        }
        Ok(Some(Self::compute(view, &self.after_key)?.0 == *self))
    }
}
