//! The items of an export, whose keys and values may exceed the memory.

use std::collections::BTreeMap;

use homestate_core::{
    Cursor, HouseholdId,
    batch::Operation,
    erasure::{DeletedScope, Erasures},
    item::{Item, LiveVersion},
    record::Record,
    scope::{self, SCOPE_PREFIX, ScopeId, ScopeRecord},
    system,
    token::is_under_prefix,
    view::ItemView,
};

use crate::{
    ErasureRecords, Repository, Result,
    export::visit_records,
    image::HouseholdImage,
    repository::run_blocking,
    sorted_versions::{LocatedVersion, Merge, RangeFile, SortedVersions, SpoolDirectory},
};

/// Yields the items of one scope in key order. Those of a private scope stay encrypted. It may block on the disk.
#[derive(Debug)]
pub struct ExportedItems {
    versions: SortedVersions,
    merge: Merge,
    values: RangeFile,
    spool_directory: SpoolDirectory,
    /// `None` for the default scope.
    scope_id: Option<ScopeId>,
    omitted_scopes: Vec<ScopeRecord>,
    /// Those that the image contains.
    applied_erasures: ErasureRecords,
    later_erasures: Erasures,
    /// Only a log that contains it is known to have the remaining erasures.
    pub(crate) required_cursor: Option<Cursor>,
}

impl ExportedItems {
    /// Reads `image` twice, so that only its live values take space in `spool_directory`.
    pub(crate) async fn read_image(
        repository: &Repository,
        household: HouseholdId,
        image: &HouseholdImage,
        scope_name: Option<&str>,
        spool_directory: &SpoolDirectory,
    ) -> Result<Self> {
        let (mut versions, mut scopes) = (SortedVersions::new(spool_directory), BTreeMap::new());
        let mut applied_erasures = ErasureRecords::default();
        let is_candidate = |key: &str| match scope_name {
            Some(_) => ScopeId::from_key(key).is_some(),
            None => is_under_prefix(key.as_bytes(), ""),
        };
        let add_writes = |record: &Record| {
            add_scope_records(record, &mut scopes)?;
            applied_erasures.add_writes(record)?;
            let mut entries = record.iter_entries().filter(|(_, entry)| is_candidate(entry.header.key));
            entries.try_for_each(|(position, entry)| versions.add_write(position, &entry.header, 0..0))
        };
        visit_records(repository, household, image, add_writes).await?;
        let scopes = scope::sort_scopes(scopes.into_values().flatten().collect());
        let find_id =
            |name| scope::find_scope_record(&scopes, name, "it did not exist at that time").map(|record| record.id);
        let scope_id = scope_name.map(find_id).transpose()?;
        let omitted_scopes = scopes.into_iter().filter(|_| scope_id.is_none()).collect();
        let live_positions = run_blocking(|| versions.find_live_positions(|state| !state.is_absent())).await?;

        let (mut versions, mut values) = (SortedVersions::new(spool_directory), RangeFile::new(spool_directory));
        let add_live_writes = |record: &Record| {
            let (offset, mut buffer) = (values.get_length()?, Vec::new());
            record.visit_writes(|position, entry, value| {
                if !live_positions.contains(position) || ScopeId::from_key(entry.header.key) != scope_id {
                    return Ok(());
                }
                let start = offset + buffer.len() as u64;
                buffer.extend_from_slice(value);
                versions.add_write(position, &entry.header, start..start + value.len() as u64)
            })?;
            values.append_bytes(&buffer)
        };
        visit_records(repository, household, image, add_live_writes).await?;
        let spool_directory = spool_directory.clone();
        run_blocking(move || {
            let (merge, later_erasures) = (versions.start_merge()?, Erasures::default());
            Ok(Self {
                merge,
                versions,
                values,
                spool_directory,
                scope_id,
                omitted_scopes,
                applied_erasures,
                later_erasures,
                required_cursor: None,
            })
        })
        .await
    }

    /// Returns the start of the scope's stored keys.
    pub fn build_prefix(&self) -> String {
        self.scope_id.map(ScopeId::build_prefix).unwrap_or_default()
    }

    /// Returns the named scopes that the household had, if this is an export of the default scope.
    pub fn get_omitted_scopes(&self) -> Vec<String> {
        let scopes =
            self.omitted_scopes.iter().filter(|scope| !self.later_erasures.covers(&scope.id.build_prefix(), 0));
        scopes.map(|scope| scope.name.clone()).collect()
    }

    /// Omits the keys of those of `records` that follow the export's time.
    pub(crate) fn apply_erasures(&mut self, records: ErasureRecords) {
        records.collect_missing(&self.applied_erasures, &mut self.later_erasures);
    }

    /// Applies the erasures of the cluster's `log`. Returns false if that is another log than the exported one, whose own
    /// erasures are then unknown.
    pub fn apply_current_log(&mut self, log: &mut dyn ItemView) -> homestate_core::Result<bool> {
        self.apply_erasures(ErasureRecords::load(log)?);
        self.required_cursor.map_or(Ok(true), |cursor| log.contains_cursor(cursor))
    }

    /// Records that the household has the stored `key` now.
    pub fn add_current_key(&mut self, key: &str) -> Result<()> {
        self.versions.mark_key(key)
    }

    /// Yields, in key order, the current keys that the export lacks.
    pub fn find_later_keys(&mut self) -> Result<impl Iterator<Item = Result<String>> + use<>> {
        let (mut later_keys, mut merge) = (SortedVersions::new(&self.spool_directory), self.versions.start_merge()?);
        while let Some((key, state)) = self.versions.read_next_key(&mut merge)? {
            if state.is_marked && (state.is_absent() || self.later_erasures.covers(&key, 0)) {
                later_keys.mark_key(&key)?;
            }
        }
        let mut merge = later_keys.start_merge()?;
        let entries = std::iter::from_fn(move || later_keys.read_next_key(&mut merge).transpose());
        Ok(entries.map(|entry| entry.map(|(key, _)| convert_key(key))))
    }

    /// Returns the next item's key, and its versions in their order.
    fn read_next_key(&mut self) -> Result<Option<(String, Vec<LocatedVersion>)>> {
        while let Some((key, state)) = self.versions.read_next_key(&mut self.merge)? {
            if !state.is_absent() && !self.later_erasures.covers(&key, 0) {
                let mut versions = Vec::from_iter(state.versions);
                versions.sort_unstable_by_key(|located| located.version);
                return Ok(Some((convert_key(key), versions)));
            }
        }
        Ok(None)
    }

    /// Yields the items' versions in their order, and loads one value at a time, because a conflict may have the size of
    /// the quota. The first version of each item comes with its key.
    pub fn into_versions(mut self) -> impl Iterator<Item = Result<(Option<String>, LiveVersion)>> {
        let mut remaining = Vec::new().into_iter();
        let mut read_version = move || {
            let mut new_key = None;
            if remaining.len() == 0 {
                let Some((key, versions)) = self.read_next_key()? else { return Ok(None) };
                (new_key, remaining) = (Some(key), versions.into_iter());
            }
            let located = remaining.next().expect("an item that is not absent has a version");
            Ok(Some((new_key, self.load_version(located)?)))
        };
        std::iter::from_fn(move || read_version().transpose())
    }

    fn load_version(&mut self, located: LocatedVersion) -> Result<LiveVersion> {
        let LocatedVersion { version, device, value_range, position, read_position, timestamp_ms } = located;
        let value = value_range.map(|range| self.values.read_range(range)).transpose()?.map(Into::into);
        Ok(LiveVersion { version, device, value, position: Some(position), read_position, timestamp_ms })
    }
}

impl Iterator for ExportedItems {
    type Item = Result<Item>;

    fn next(&mut self) -> Option<Self::Item> {
        let item = self.read_next_key().transpose()?.and_then(|(key, versions)| {
            Ok(Item::new(key, versions.into_iter().map(|located| self.load_version(located)).collect::<Result<_>>()?))
        });
        Some(item)
    }
}

/// Removes the prefix of a scope that is not private.
fn convert_key(stored: String) -> String {
    match ScopeId::split_key(&stored) {
        Some((id, key)) if !id.is_private() => key.to_owned(),
        _ => stored,
    }
}

/// `scopes` has each scope under the key that records its deletion, and `None` once the log has that key.
fn add_scope_records(record: &Record, scopes: &mut BTreeMap<String, Option<ScopeRecord>>) -> Result<()> {
    let is_scope = |key: &str| key.starts_with(SCOPE_PREFIX);
    if !record.batch.keys.has_system_key()
        || !record.iter_entries().any(|(_, entry)| is_scope(entry.header.key) || scopes.contains_key(entry.header.key))
    {
        return Ok(());
    }
    record.visit_writes(|_, entry, value| {
        if let Some(scope) = scopes.get_mut(entry.header.key) {
            *scope = None;
        } else if entry.header.operation == Operation::Put && is_scope(entry.header.key) {
            let scope: ScopeRecord = system::decode_value(value)?;
            scopes.entry(DeletedScope::build_key(scope.id)).or_insert(Some(scope));
        }
        Ok(())
    })
}
