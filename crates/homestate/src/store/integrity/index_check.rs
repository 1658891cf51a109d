//! Checks that the log has each write that the index names. Checksums do not show a violation, and a scan of the log would
//! miss the write.

use std::ops::ControlFlow;

use homestate_core::log::LogSource;

use crate::{Error, Result, Store, store::records};

/// A leaf of release 0.4.0 lacks this document. Its compaction may have dropped live writes.
pub(in crate::store) const CHECKED_DOCUMENT: &str = "migration/checked-index";

impl Store {
    /// A failure marks the store for a rebuild.
    pub(super) fn check_index(&self) -> Result<()> {
        self.read(|transaction| {
            let mut missing_positions = transaction.get_live_positions()?;
            records::scan_headers(transaction.connection, 0, transaction.get_received_position(), |record, _| {
                record.positions.iter().for_each(|position| _ = missing_positions.remove(position));
                ControlFlow::Continue(())
            })?;
            missing_positions.min().map_or(Ok(()), |position| {
                Err(Error::from_corruption(format!("the log lacks the live write at position {position}")))
            })
        })
    }

    /// Runs at each open until it has passed. A failure does not prevent the open, which the repair needs.
    pub(in crate::store) fn check_migrated_leaf(&self) {
        let check = || {
            if !self.is_leaf || self.read(|transaction| transaction.read_document::<()>(CHECKED_DOCUMENT))?.is_some() {
                return Ok(());
            }
            self.check_index()?;
            self.write_without_maintenance(|transaction| transaction.write_document(CHECKED_DOCUMENT, &()))
        };
        if let Err(error) = check() {
            tracing::warn!(%error, "the check of the leaf's index failed");
        }
    }

    /// Fails if the store's tables have contradicted each other, so that the log may lack a write.
    pub(in crate::store) fn check_log_is_complete(&self) -> Result<()> {
        let files = self.files.as_ref().filter(|files| files.monitor.is_damaged());
        match files.and_then(|files| files.monitor.get_record()).is_some_and(|record| record.is_inconsistent) {
            true => Err(Error::from_corruption("its log may lack a write")),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use homestate_core::{
        ActorId, Cursor, EpochId, Version,
        batch::{BatchBuilder, Operation, WriteHeader},
        damage::Repair,
        knowledge::Epoch,
        log::Replica,
        record::{Positions, Record},
        token::SelectorSet,
        view::ItemView,
        wire::LogChunk,
    };
    use tempfile::TempDir;

    use super::*;
    use crate::{DeviceId, LeafSubscription, Options, Principal, Role, action::MemoryGuard};

    /// Returns a leaf whose index names a write that its log lacks.
    fn create_inconsistent_leaf() -> (TempDir, Options, Store) {
        let directory = tempfile::tempdir().unwrap();
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let leaf = Some(LeafSubscription::for_prefixes(["note/"]));
        let options = Options { guard: Arc::new(MemoryGuard::default()), leaf, ..Options::default() };
        let (store, mut builder) = (Store::create(&directory, principal, &options).unwrap(), BatchBuilder::default());
        let header = WriteHeader {
            version: Version { actor: ActorId(2), sequence: 1 },
            device: DeviceId(2),
            operation: Operation::Put,
            key: "note/a",
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: true,
        };
        builder.push(&header, b"value");
        let chunk = LogChunk {
            records: vec![Record { positions: Positions::new_contiguous(1, 1), batch: builder.finish() }],
            epochs: vec![Epoch { id: EpochId(1), first_position: 1 }],
            through: Cursor { epoch: EpochId(1), position: 1 },
            after: Cursor::default(),
            assignments: Vec::new(),
            required_head: None,
            required_writes: Default::default(),
            actors: Vec::new(),
        };
        store.write(|transaction| Ok(transaction.apply_chunk(&chunk)?)).unwrap();
        assert!(store.verify().unwrap().is_intact());
        store.write(|transaction| records::delete_record(transaction.connection, 1)).unwrap();
        (directory, options, store)
    }

    #[test]
    fn verify_finds_an_indexed_write_without_a_record() {
        let (_directory, _, store) = create_inconsistent_leaf();
        assert_eq!(store.verify().unwrap().repair, Some(Repair::Download));
        assert!(store.has_found_damage() && store.correct_pages().unwrap());
    }

    #[test]
    fn inconsistent_leaf_of_an_earlier_release_validates_no_read_and_is_due_for_a_rebuild() {
        let (directory, options, store) = create_inconsistent_leaf();
        store.write(|transaction| transaction.delete_document(CHECKED_DOCUMENT)).unwrap();
        drop(store);
        let (store, selectors) = (Store::open(&directory, &options).unwrap(), SelectorSet::for_prefixes(["note/"]));
        let result = store.read(|transaction| Ok(transaction.scan_changes(0, &selectors, &mut |_, _, _| {})?));
        assert!(matches!(result, Err(Error::Damaged(_))), "{result:?}");
        assert!(store.has_found_damage() && store.correct_pages().unwrap());
    }
}
