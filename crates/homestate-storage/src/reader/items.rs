//! Reads items: the index's versions of a key, then the tail's changes, then the values.

use bytes::Bytes;
use homestate_core::{
    batch::Entry,
    item::{Item, LiveVersion},
    limits::MAX_VALUE_BYTES,
    scope_id::FIRST_DEFAULT_KEY,
    system::is_system_key,
    token::is_under_prefix,
};

use super::{
    LogCache, OmittedValue,
    overlay::KeyRange,
    read_ahead::{count_page_bytes, get_item_bytes},
};
use crate::{
    Result, StorageError,
    format::table::BlockCaching,
    index::versions::{Payload, StoredVersion, Versions, is_absent},
};

/// A lookup scans the deferred records that have its key. After this many they join the tail, whose keys are folded.
const MAX_DEFERRED_LOOKUP_COUNT: usize = 128;

impl LogCache {
    pub fn get_item(&mut self, key: &str) -> Result<Item> {
        let mut versions = self.find_versions(key)?;
        self.check_item_size(key, &mut versions)?;
        self.load_payloads(versions.iter_mut())?;
        Ok(build_item(key.to_owned(), versions))
    }

    /// Omits the values if they are larger together than one value can be, and those that a decoded record has dropped.
    pub(super) fn get_versions(&mut self, key: &str) -> Result<Item> {
        let mut versions = self.find_versions(key)?;
        if count_value_bytes(&versions) > MAX_VALUE_BYTES && !is_system_key(key) {
            self.load_headers(&mut versions)?;
        }
        let decoded = &self.reader_state.decoded_records;
        for stored in versions.iter_mut().filter(|stored| stored.payload.is_none() && !is_system_key(key)) {
            stored.payload =
                decoded.find_payload(stored).or_else(|| decoded.find_header(stored.position)).map(Box::new);
        }
        self.load_payloads(versions.iter_mut())?;
        Ok(build_item(key.to_owned(), versions))
    }

    fn find_versions(&mut self, key: &str) -> Result<Versions> {
        self.reader_state.user_lookup_count += usize::from(!is_system_key(key));
        if self.reader_state.user_lookup_count > MAX_DEFERRED_LOOKUP_COUNT {
            self.load_deferred_records()?;
        }
        let (changes, mut cursor, files) = self.open_keys(KeyRange::Key(key), BlockCaching::Enabled)?;
        cursor.find_key(files, key.as_bytes())?;
        let mut versions = cursor.read_versions(files)?;
        let change = changes.get(key.as_bytes()).cloned();
        if !is_system_key(key) {
            self.apply_deferred_writes(key, &mut versions)?;
        }
        if let Some(change) = change {
            change.apply_to(&mut versions);
        }
        Ok(versions)
    }

    /// Fails for an item above `max_item_bytes`, or omits its values.
    fn check_item_size(&mut self, key: &str, versions: &mut [StoredVersion]) -> Result<()> {
        let byte_count = count_value_bytes(versions);
        if is_system_key(key) || self.reader_state.max_item_bytes.is_none_or(|max_bytes| byte_count <= max_bytes) {
            return Ok(());
        }
        let omitted = self.reader_state.omitted_values.as_mut().ok_or(StorageError::ItemTooLarge(byte_count))?;
        for &StoredVersion { version, position, value_length, .. } in
            versions.iter().filter(|stored| stored.value_length > 0)
        {
            omitted.insert(version, OmittedValue { version, position, value_length });
        }
        self.load_headers(versions)
    }

    /// Ends after the item that reaches `max_bytes`. Also returns whether no item follows.
    pub(super) fn list_items(
        &mut self,
        prefix: &str,
        after_key: Option<&str>,
        limit: usize,
        max_bytes: usize,
    ) -> Result<(Vec<Item>, bool)> {
        let mut items = self.list_versions(prefix, after_key, limit, max_bytes)?;
        items.iter_mut().try_for_each(|(key, versions)| self.check_item_size(key, versions))?;
        let is_exhausted = items.len() < limit && count_page_bytes(&items) < max_bytes;
        // The read-ahead must not keep the empty value of an omitted one.
        if is_system_key(prefix) || self.reader_state.omitted_values.is_some() {
            self.load_payloads(items.iter_mut().flat_map(|(_, versions)| versions))?;
        } else {
            self.load_page_payloads(prefix, after_key, &mut items, is_exhausted)?;
        }
        Ok((items.into_iter().map(|(key, versions)| build_item(key, versions)).collect(), is_exhausted))
    }

    /// Lists items without loading payloads, until there are `limit` or they would take `max_bytes` with them.
    pub(super) fn list_versions(
        &mut self,
        prefix: &str,
        after_key: Option<&str>,
        limit: usize,
        max_bytes: usize,
    ) -> Result<Vec<(String, Versions)>> {
        // The empty prefix excludes the keys of named scopes, which sort first.
        let start = after_key.unwrap_or_default().max(if prefix.is_empty() { FIRST_DEFAULT_KEY } else { prefix });
        let filter = KeyRange::Prefix { prefix, start };
        let caching = if is_system_key(prefix) { BlockCaching::Enabled } else { BlockCaching::Disabled };
        let (all_changes, mut cursor, files) = self.open_keys(filter, caching)?;
        let mut changes = filter.iter_matches(&all_changes).peekable();
        cursor.seek(files, start.as_bytes())?;
        let (mut items, mut byte_count) = (Vec::new(), 0);
        while items.len() < limit && byte_count < max_bytes {
            let indexed_key = cursor.get_key().filter(|key| is_under_prefix(key, prefix));
            let change = changes.next_if(|(key, _)| indexed_key.is_none_or(|indexed| key.as_slice() <= indexed));
            let Some(key) = change.map(|(key, _)| key.as_slice()).or(indexed_key) else { break };
            let key = String::from_utf8_lossy(key).into_owned();
            let mut versions = Versions::new();
            if indexed_key == Some(key.as_bytes()) {
                versions = cursor.read_versions(files)?;
                cursor.advance(files)?;
            }
            if let Some((_, change)) = change {
                change.apply_to(&mut versions);
            }
            if !is_absent(&versions) && Some(key.as_str()) != after_key {
                byte_count += get_item_bytes(&key, &versions);
                items.push((key, versions));
            }
        }
        Ok(items)
    }

    /// Gives each of `versions` its payload, decompressing each record at most once.
    pub fn load_payloads<'a>(&mut self, versions: impl Iterator<Item = &'a mut StoredVersion>) -> Result<()> {
        let mut missing = Vec::new();
        for stored in versions.filter(|stored| stored.payload.is_none()) {
            let cached = self.payloads.get(&stored.position).cloned();
            match cached.or_else(|| self.reader_state.decoded_records.find_payload(stored)) {
                Some(payload) => stored.payload = Some(Box::new(payload)),
                None => missing.push(stored),
            }
        }
        self.read_payloads(missing, true)
    }

    pub(super) fn read_payloads(&mut self, mut missing: Vec<&mut StoredVersion>, is_cached: bool) -> Result<()> {
        missing.sort_by_cached_key(|stored| stored.position);
        let mut remaining = &mut missing[..];
        while !remaining.is_empty() {
            let loaded_count = self.load_record_payloads(remaining, is_cached)?;
            remaining = &mut remaining[loaded_count..];
        }
        Ok(())
    }

    /// Loads the payloads of the leading `versions` that are in one record, and returns their number.
    fn load_record_payloads(&mut self, versions: &mut [&mut StoredVersion], is_cached: bool) -> Result<usize> {
        let first_position = versions[0].position;
        let mut loaded_count = 0;
        let mut is_compressed = false;
        let mut decoded_records = std::mem::take(&mut self.reader_state.decoded_records);
        if let Some((record, files)) = self.find_record_or_part(first_position)? {
            decoded_records.record_visit(record, files)?;
            let count = versions.partition_point(|stored| stored.position <= record.positions.get_last());
            let positions: Vec<_> = versions[..count].iter().map(|stored| stored.position).collect();
            let has_value = versions[..count].iter().any(|stored| stored.value_length > 0);
            record.load_keys(files)?;
            let column = if has_value { record.load_values(files)?.clone() } else { Default::default() };
            is_compressed = column.get_stored_bytes().len() != column.get_raw_length() as usize;
            let mut expected_positions = positions.into_iter().peekable();
            let entries = record.find_entries(move |position, _| expected_positions.next_if_eq(&position).is_some());
            let is_expected = |(entry, stored): &(Entry<'_>, &mut &mut StoredVersion)| {
                entry.header.version == stored.version && entry.value_range.len() == stored.value_length as usize
            };
            let mut pairs =
                entries.map(|(_, entry)| entry).zip(&mut versions[..count]).take_while(is_expected).peekable();
            let select_frame = column.build_frame_selector();
            while let Some((first, _)) = pairs.peek() {
                let (offset, frame) = select_frame(first.value_range.clone());
                let (end, previous_count) = (offset + frame.get_raw_length() as usize, loaded_count);
                let result = frame.with_stored_values(|values| {
                    while let Some((Entry { header, value_range, .. }, stored)) =
                        pairs.next_if(|(entry, _)| entry.value_range.is_empty() || entry.value_range.end <= end)
                    {
                        let value =
                            values.get(value_range.start - offset..value_range.end - offset).unwrap_or_default();
                        let (device, read_position, timestamp_ms) =
                            (header.device, header.read_position, header.timestamp_ms);
                        let value = Bytes::copy_from_slice(value);
                        stored.payload = Some(Box::new(Payload { device, read_position, timestamp_ms, value }));
                        loaded_count += 1;
                    }
                });
                result.map_err(|error| StorageError::build_corrupt(files.get_directory(), error))?;
                if loaded_count == previous_count {
                    break;
                }
            }
        }
        self.reader_state.decoded_records = decoded_records;
        if loaded_count == 0 {
            let cause = format_args!("no record holds the live write at position {first_position}");
            return Err(StorageError::build_corrupt(self.files.get_directory(), cause));
        }
        for stored in versions[..loaded_count].iter().filter(|_| is_compressed && is_cached) {
            self.decoded_bytes += 2 * size_of::<Payload>() + stored.value_length as usize;
            self.payloads.extend(stored.payload.as_deref().map(|payload| (stored.position, payload.clone())));
        }
        Ok(loaded_count)
    }
}

fn count_value_bytes(versions: &[StoredVersion]) -> usize {
    versions.iter().map(|stored| stored.value_length as usize).sum()
}

fn build_item(key: String, versions: Versions) -> Item {
    let versions = versions.into_iter().map(|stored| {
        let payload = stored.payload.expect("load_payloads precedes build_item");
        LiveVersion {
            version: stored.version,
            device: payload.device,
            value: stored.is_put.then_some(payload.value),
            position: Some(stored.position),
            read_position: payload.read_position,
            timestamp_ms: payload.timestamp_ms,
        }
    });
    Item::new(key, versions.collect())
}
