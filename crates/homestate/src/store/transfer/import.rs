//! Saves JSON Lines in as few replicated transactions as the size limit allows.

use std::{io::BufRead, sync::Arc};

use bytes::Bytes;
use homestate_core::{
    Version,
    item::{CausalContext, LiveVersion, OnUnread, PreparedWrite},
    limits::{self, MAX_TRANSACTION_BYTES},
    scope::{Scope, ScopeId},
    view::ItemView,
};
use rustc_hash::FxHashSet;

use super::{Line, MAX_LINE_BYTES, records::RecordReader};
use crate::{Caller, Error, Result, ScopedStore, Store, StoreTransaction, Write};

/// What an import has saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ImportSummary {
    /// The number of lines.
    pub write_count: u64,
    /// More than 1 if the import exceeds [`MAX_TRANSACTION_BYTES`]. Other replicas may then show a part of it.
    pub transaction_count: u64,
}

/// What an import has saved so far.
#[derive(Default)]
struct Progress {
    summary: ImportSummary,
    /// Those of the lines of conflicts. The other lines of such a conflict may follow anywhere, and supersede none of them.
    conflict_versions: FxHashSet<Version>,
}

/// The adjacent lines of one item: one, or several for a conflict.
struct ItemImport {
    scope: Scope,
    /// In its stored form, like the values.
    key: String,
    is_conflict: bool,
    /// The first line takes its `supersedes`.
    basis: CausalContext,
    /// If the item was in conflict before the import, its versions that no line has superseded.
    remaining_versions: Vec<LiveVersion>,
    /// The lines that are not saved yet. They fit one transaction.
    unsaved_values: Vec<Option<Bytes>>,
    unsaved_bytes: usize,
}

impl Store {
    /// Saves every line of `input`, or none if one is invalid, and returns their number. An import within
    /// [`MAX_TRANSACTION_BYTES`] is one transaction on every replica. [`Self::import_as`] reports how a larger one was split.
    pub fn import(&self, input: impl BufRead) -> Result<u64> {
        Ok(self.import_as(None, input)?.write_count)
    }

    /// As [`Self::import`]. The writes are those of `caller`, or of this handle if it is `None`.
    pub fn import_as(&self, caller: Option<Arc<Caller>>, input: impl BufRead) -> Result<ImportSummary> {
        self.open_scope(None)?.import_as(caller, input)
    }
}

impl ScopedStore<'_> {
    /// As [`Store::import`].
    pub fn import(&self, input: impl BufRead) -> Result<u64> {
        Ok(self.import_as(None, input)?.write_count)
    }

    /// An operator's export has a private scope's stored form, which is authenticated here and encrypted anew.
    fn encode_imported_write(&self, mut write: Write) -> Result<Write> {
        if ScopeId::from_key(&write.key).is_some_and(ScopeId::is_private) {
            (write.key, write.value) = self.scope.decode_write(&write.key, write.value)?;
        }
        self.encode_write(write)
    }

    /// As [`Store::import_as`].
    pub fn import_as(&self, caller: Option<Arc<Caller>>, input: impl BufRead) -> Result<ImportSummary> {
        let target_name = self.scope.get_id().map(|id| self.find_scope_name(id)).transpose()?;
        self.store.write(|transaction| {
            transaction.begin_item_access()?;
            caller.into_iter().for_each(|caller| transaction.set_caller(caller));
            let mut source_name = None;
            let (mut records, mut progress) = (RecordReader::new(input, MAX_LINE_BYTES), Progress::default());
            let mut current: Option<ItemImport> = None;
            while let Some((line_number, line)) = records.read_record::<Line>()? {
                if let Some(name) = line.scope.as_ref().filter(|_| self.scope.get_id().is_none()) {
                    return Err(Error::from_invalid_input(format!(
                        "line {line_number}: the item is of scope {name:?}, and every member reads the default scope; \
                         name a scope for the import, or remove the field `scope` to publish the item"
                    )));
                }
                // Joined exports would give a private scope's items to the audience of another.
                if let Some(name) = line.scope.as_ref().or(target_name.as_ref()) {
                    let first_name = source_name.get_or_insert_with(|| name.clone());
                    if first_name != name {
                        return Err(Error::from_invalid_input(format!(
                            "line {line_number}: the item is of scope {name:?}, and the first is of scope \
                             {first_name:?}; import each scope's lines separately"
                        )));
                    }
                }
                let (is_conflict, replaces_conflict) = (line.conflict, line.replaces_conflict);
                let write = line
                    .into_write()
                    .and_then(|write| self.encode_imported_write(write).map_err(|error| error.to_string()))
                    .map_err(|cause| Error::from_invalid_input(format!("line {line_number}: {cause}")))?;
                let mut item = match current.take() {
                    Some(item) if is_conflict && item.is_conflict && item.key == write.key => item,
                    previous => {
                        previous.map_or(Ok(()), |mut item| item.save_values(transaction, &mut progress))?;
                        let mut item =
                            ItemImport::new(transaction, self.scope, &write, is_conflict, replaces_conflict)?;
                        let is_sibling = |version| is_conflict && progress.conflict_versions.contains(&version);
                        item.basis.supersedes.retain(|version| !is_sibling(*version));
                        item.remaining_versions.retain(|live| !is_sibling(live.version));
                        item
                    }
                };
                let write_bytes = limits::count_write_bytes(&write.key, write.value.as_deref());
                if item.unsaved_bytes + write_bytes > MAX_TRANSACTION_BYTES {
                    item.save_values(transaction, &mut progress)?;
                }
                item.unsaved_bytes += write_bytes;
                item.unsaved_values.push(write.value);
                current = Some(item);
            }
            current.map_or(Ok(()), |mut item| item.save_values(transaction, &mut progress))?;
            Ok(progress.summary)
        })
    }
}

impl ItemImport {
    fn new(
        transaction: &mut StoreTransaction<'_>,
        scope: Scope,
        write: &Write,
        is_conflict: bool,
        replaces_conflict: bool,
    ) -> Result<Self> {
        let item = (is_conflict || replaces_conflict).then(|| transaction.get_item(&write.key)).transpose()?;
        // A caller that gets a refusal for another writer's only version states an overwrite with its options.
        let overwrites = replaces_conflict && transaction.get_basis_options().on_unread != OnUnread::Refuse;
        let (basis, remaining_versions) = match item.filter(|item| overwrites || item.is_conflict()) {
            Some(item) if replaces_conflict => {
                let read_position = transaction.state.head.position;
                (CausalContext { supersedes: item.get_version_ids(), read_position }, Vec::new())
            }
            conflict => {
                let basis = transaction.prepare_write(write)?.basis;
                let mut versions = conflict.map_or(Vec::new(), |item| item.versions);
                versions.retain(|live| !basis.supersedes.contains(&live.version));
                (basis, versions)
            }
        };
        Ok(Self {
            scope,
            key: write.key.clone(),
            is_conflict,
            basis,
            remaining_versions,
            unsaved_values: Vec::new(),
            unsaved_bytes: 0,
        })
    }

    /// Saves the unsaved lines in one transaction. Each also supersedes the remaining versions that have its value, which it
    /// would otherwise repeat.
    fn save_values(&mut self, transaction: &mut StoreTransaction<'_>, progress: &mut Progress) -> Result<()> {
        let Progress { summary, conflict_versions } = progress;
        let byte_count = transaction.user_write_bytes + std::mem::take(&mut self.unsaved_bytes);
        if summary.transaction_count == 0 || byte_count > MAX_TRANSACTION_BYTES {
            transaction.end_local_transaction()?;
            summary.transaction_count += 1;
        }
        for value in self.unsaved_values.drain(..) {
            let mut supersedes = std::mem::take(&mut self.basis.supersedes);
            let decode = |value: &Option<Bytes>| value.as_ref().map(|value| self.scope.decode_value(&self.key, value));
            let repeated = self.remaining_versions.extract_if(.., |live| decode(&live.value) == decode(&value));
            supersedes.extend(repeated.map(|live| live.version));
            supersedes.sort_unstable();
            let basis = CausalContext { supersedes, read_position: self.basis.read_position };
            let version = transaction.add_permitted_write(PreparedWrite { key: self.key.clone(), value, basis })?;
            conflict_versions.extend(self.is_conflict.then_some(version));
            summary.write_count += 1;
        }
        crate::action::declare_overwrites(transaction, [self.key.as_str()])
    }
}
