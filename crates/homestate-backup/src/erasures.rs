//! The erasures that an export applies, because they follow its time.

use std::collections::BTreeMap;

use homestate_core::{
    Version,
    batch::Operation,
    erasure::{Erasure, Erasures, LoggedErasure, RECORD_PREFIX},
    record::Record,
    system,
    view::ItemView,
};

use crate::Result;

/// A log's erasures by the keys of their records, which a restore keeps.
#[derive(Debug, Default)]
pub struct ErasureRecords(BTreeMap<String, Erasure>);

impl ErasureRecords {
    pub fn load(view: &mut dyn ItemView) -> homestate_core::Result<Self> {
        let mut records = BTreeMap::new();
        for item in view.list_items(RECORD_PREFIX, None, usize::MAX)? {
            records.extend(system::decode_item(&item, |first: Erasure, _| first)?.map(|erasure| (item.key, erasure)));
        }
        Ok(Self(records))
    }

    pub(crate) fn add_writes(&mut self, record: &Record) -> Result<()> {
        let is_erasure = |key: &str| key.starts_with(RECORD_PREFIX);
        if !record.batch.keys.has_system_key() || !record.iter_entries().any(|(_, entry)| is_erasure(entry.header.key))
        {
            return Ok(());
        }
        record.visit_writes(|_, entry, value| {
            if entry.header.operation == Operation::Put && is_erasure(entry.header.key) {
                self.0.insert(entry.header.key.to_owned(), system::decode_value(value)?);
            }
            Ok(())
        })
    }

    /// Adds those that `applied` lacks to `erasures`, at position 1.
    pub(crate) fn collect_missing(self, applied: &Self, erasures: &mut Erasures) {
        for (_, erasure) in self.0.into_iter().filter(|(key, _)| !applied.0.contains_key(key)) {
            erasures.insert(LoggedErasure { position: 1, version: Version::default() }, erasure);
        }
    }
}
