//! The change feed of a store under repair. It comes from the [former index](super::former_items), which names the damaged
//! writes too, so it omits only superseded and erased ones.

use std::{collections::BTreeMap, ops::ControlFlow};

use homestate_core::{
    Knowledge, Position, Version,
    batch::{Operation, WriteHeader},
};

use super::{
    arrivals::{self, Arrivals},
    former_log::{self, FormerLog},
};
use crate::{
    Error, Result, StoreTransaction,
    store::{index::IndexEntry, pending},
};

impl StoreTransaction<'_> {
    /// As [`Self::scan_unseen_writes`]. A header has only the key, the version, the device and the operation.
    pub(in crate::store) fn scan_unseen_former_writes(
        &self,
        seen: &Knowledge,
        mut visit: impl FnMut(&WriteHeader<'_>, bool) -> ControlFlow<()>,
    ) -> Result<Option<Knowledge>> {
        let head = self.state.head;
        if seen.cursor.position >= head.position && seen.unpositioned.contains_all(&self.state.unpositioned) {
            return Ok(None);
        }
        let mut unseen = BTreeMap::<Version, (String, IndexEntry)>::new();
        self.visit_former_entries(|key, entry| {
            if !seen.unpositioned.contains(entry.version)
                && entry.get_position().is_none_or(|position| position > seen.cursor.position)
            {
                unseen.insert(entry.version, (key.to_owned(), *entry));
            }
        })?;
        let log: FormerLog = self.read_document(former_log::DOCUMENT_NAME)?.unwrap_or_default();
        let arrivals: Arrivals = self.read_document(arrivals::DOCUMENT_NAME)?.unwrap_or_default();
        let (mut writes, mut row_ids) = (Vec::with_capacity(unseen.len()), BTreeMap::new());
        for (version, (key, entry)) in unseen {
            let mut device = log.devices.get(&version.actor).or(arrivals.devices.get(&version.actor)).copied();
            // A lost row follows the previous write of its actor.
            let row_id = row_ids.entry(version.actor).or_insert(0);
            if entry.get_position().is_none() {
                let row = pending::read_salvaged(self.connection, version)?;
                *row_id = row.as_ref().map_or(*row_id, |row| row.id.max(*row_id));
                let author = row.map(|row| row.decode_header().map(|header| header.device)).transpose()?;
                device = author.or(device).or(Some(self.store.get_principal().device));
            }
            let device = device
                .ok_or_else(|| Error::from_corruption(format!("its repair has yet to replace the write {version}")))?;
            writes.push(((entry.get_position().unwrap_or(Position::MAX), *row_id, version), key, device, entry));
        }
        writes.sort_unstable_by_key(|(order, ..)| *order);
        let mut visited = Knowledge { cursor: head, ..seen.clone() };
        for ((.., version), key, device, entry) in &writes {
            let header = WriteHeader {
                version: *version,
                device: *device,
                operation: if entry.value_bytes.is_some() { Operation::Put } else { Operation::Delete },
                key,
                supersedes: Default::default(),
                read_position: 0,
                timestamp_ms: 0,
                ends_transaction: true,
            };
            match (visit(&header, true).is_break(), entry.get_position()) {
                (true, Some(position)) => {
                    return Ok(Some(Knowledge { cursor: log.epochs.get_cursor(position - 1), ..visited }));
                }
                (true, None) => return Ok(Some(visited)),
                (false, None) => visited.unpositioned.insert(*version),
                (false, Some(_)) => {}
            }
        }
        Ok(None)
    }
}
