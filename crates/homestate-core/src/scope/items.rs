//! The stored form of keys, prefixes and values.
//!
//! Each segment of a private key is encrypted deterministically and bound to the segments before it, so a prefix of whole
//! segments stays a prefix. A value is a nonce and its ciphertext, bound to its stored key. It is not bound to its version,
//! because the authority copies values into markers.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Scope, ScopeId, cipher::TAG_BYTES};
use crate::{
    Error, Result, Version,
    item::Item,
    limits::{self, MAX_VALUE_BYTES, VALUE_OVERHEAD_BYTES},
};

const MAX_PRIVATE_KEY_BYTES: usize = 256;
const MAX_PRIVATE_SEGMENTS: usize = 8;
const NONCE_BYTES: usize = VALUE_OVERHEAD_BYTES - TAG_BYTES;
const SCAN_ITEMS: usize = 1000;

/// An item with the caller's key and values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecodedItem {
    pub item: Item,
    /// The puts whose values fail authentication. Their values in `item` are empty.
    pub unreadable_versions: Vec<Version>,
}

impl Scope {
    /// Checks `key` against the limits, and returns its stored form.
    pub fn encode_key(&self, key: &str) -> Result<String> {
        limits::validate_key(key)?;
        self.encode_segments(key, false)
    }

    /// As [`Self::encode_key`]. A private scope's prefix is empty or ends in `/`.
    pub fn encode_prefix(&self, prefix: &str) -> Result<String> {
        limits::validate_prefix(prefix)?;
        if self.is_private() && !prefix.is_empty() && !prefix.ends_with('/') {
            return Err(Error::InvalidInput(format!(
                "prefix {prefix:?} of a private scope must be empty or end in \"/\""
            )));
        }
        self.encode_segments(prefix, true)
    }

    fn encode_segments(&self, text: &str, is_prefix: bool) -> Result<String> {
        let mut stored = self.id.map(ScopeId::build_prefix).unwrap_or_default();
        let Some(key) = &self.key else { return Ok(stored + text) };
        limits::validate_size("a private scope's key", text.len(), MAX_PRIVATE_KEY_BYTES)?;
        let segment_count = text.split('/').count() - usize::from(is_prefix);
        if segment_count > MAX_PRIVATE_SEGMENTS {
            return Err(Error::InvalidInput(format!(
                "key {text:?} has {segment_count} segments; the limit in a private scope is {MAX_PRIVATE_SEGMENTS}"
            )));
        }
        for segment in text.split('/').take(segment_count) {
            stored += &key.encrypt_name(&[b"key", stored.as_bytes()], segment);
            stored.push('/');
        }
        stored.truncate(stored.len() - usize::from(!is_prefix));
        Ok(stored)
    }

    /// Returns the caller's form of a stored key or prefix, or `None` if it is of another scope or fails authentication.
    pub fn decode_key(&self, stored: &str) -> Option<String> {
        let (id, rest) = ScopeId::split_key(stored).map_or((None, stored), |(id, rest)| (Some(id), rest));
        let Some(key) = self.key.filter(|_| id == self.id) else { return (id == self.id).then(|| rest.to_owned()) };
        let (mut offset, mut decoded) = (stored.len() - rest.len(), String::new());
        for part in rest.split_inclusive('/') {
            let segment = part.strip_suffix('/').unwrap_or(part);
            decoded += &key.decrypt_name(&[b"key", &stored.as_bytes()[..offset]], segment)?;
            decoded += &part[segment.len()..];
            offset += part.len();
        }
        Some(decoded)
    }

    /// Returns the stored form of a write, whose `value` is `None` for a delete. `nonce_seed` is random, or identifies a
    /// request whose retry must have the same stored form.
    pub fn encode_write(&self, key: &str, value: Option<Bytes>, nonce_seed: &[u8]) -> Result<(String, Option<Bytes>)> {
        let stored_key = self.encode_key(key)?;
        limits::validate_size("value", value.as_ref().map_or(0, Bytes::len), MAX_VALUE_BYTES)?;
        let (Some(key), Some(plaintext)) = (&self.key, &value) else { return Ok((stored_key, value)) };
        let nonce = key.encrypt(&[b"nonce", stored_key.as_bytes(), nonce_seed], &[]);
        let ciphertext = key.encrypt(&[b"value", stored_key.as_bytes(), &nonce], plaintext);
        Ok((stored_key, Some([nonce, ciphertext].concat().into())))
    }

    /// Returns `None` if `value` fails authentication.
    pub fn decode_value(&self, stored_key: &str, value: &Bytes) -> Option<Bytes> {
        let Some(key) = &self.key else { return Some(value.clone()) };
        let (nonce, ciphertext) = value.split_at_checked(NONCE_BYTES)?;
        key.decrypt(&[b"value", stored_key.as_bytes(), nonce], ciphertext).map(Bytes::from)
    }

    /// Returns the caller's form of a write in a private scope's stored form, as an operator's export has it.
    pub fn decode_write(&self, stored_key: &str, value: Option<Bytes>) -> Result<(String, Option<Bytes>)> {
        let build_error = |cause: &str| Error::InvalidInput(format!("the encrypted item {cause}"));
        let key = self.decode_key(stored_key).ok_or_else(|| build_error("is of another scope; name its scope"))?;
        let decode = |value| self.decode_value(stored_key, &value).ok_or_else(|| build_error("fails authentication"));
        Ok((key, value.map(decode).transpose()?))
    }

    /// Returns `None` as [`Self::decode_key`] does.
    pub fn decode_item(&self, mut item: Item) -> Option<DecodedItem> {
        let mut unreadable_versions = Vec::new();
        for live in item.versions.iter_mut().filter(|_| self.is_private()) {
            if let Some(value) = &mut live.value {
                *value = self.decode_value(&item.key, value).unwrap_or_else(|| {
                    unreadable_versions.push(live.version);
                    Bytes::new()
                });
            }
        }
        if self.id.is_some() || ScopeId::from_key(&item.key).is_some() {
            item.key = self.decode_key(&item.key)?;
        }
        Some(DecodedItem { item, unreadable_versions })
    }

    /// Returns the next stored items in the order of the caller's keys, and whether none follows them. `after_key` is a stored
    /// key, and `fetch` is [`crate::view::ItemView::fetch_items`] for one prefix. A page of a private scope reads that whole
    /// prefix, and ends after the item with which its values reach `max_value_bytes`.
    pub fn fetch_page<E: From<Error>>(
        &self,
        after_key: Option<&str>,
        limit: usize,
        max_value_bytes: usize,
        mut fetch: impl FnMut(Option<&str>, usize) -> Result<(Vec<Item>, bool), E>,
    ) -> Result<(Vec<Item>, bool), E> {
        if !self.is_private() {
            return fetch(after_key, limit);
        }
        let build_error = || Error::InvalidInput("the page cursor is of another scope".to_owned());
        let after_key = after_key.map(|key| self.decode_key(key).ok_or_else(build_error)).transpose()?;
        let count_bytes = |item: &Item| item.iter_values().map(Bytes::len).sum::<usize>();
        let (mut page, mut value_bytes, mut is_exhausted) = (BTreeMap::new(), 0, true);
        self.visit_items(&mut fetch, |key, item| {
            if Some(&key) > after_key.as_ref() {
                value_bytes += count_bytes(&item);
                page.insert(key, item);
            }
            while let Some(last_bytes) = page.last_key_value().map(|(_, last)| count_bytes(last))
                && (page.len() > limit || value_bytes - last_bytes >= max_value_bytes)
            {
                page.pop_last();
                (value_bytes, is_exhausted) = (value_bytes - last_bytes, false);
            }
        })?;
        Ok((page.into_values().collect(), is_exhausted))
    }

    /// Calls `visit` with each stored item that `fetch` lists and the caller's form of its key, in the stored order.
    pub fn visit_items<E>(
        &self,
        mut fetch: impl FnMut(Option<&str>, usize) -> Result<(Vec<Item>, bool), E>,
        mut visit: impl FnMut(String, Item),
    ) -> Result<(), E> {
        let mut after_key = None;
        loop {
            let (items, is_exhausted) = fetch(after_key.as_deref(), SCAN_ITEMS)?;
            after_key = items.last().map(|item| item.key.clone());
            for item in items {
                if let Some(key) = self.decode_key(&item.key) {
                    visit(key, item);
                }
            }
            if is_exhausted {
                return Ok(());
            }
        }
    }
}
