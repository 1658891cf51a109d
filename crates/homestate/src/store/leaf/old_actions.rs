//! Keeps the summaries of a leaf's own actions. The cloud replaces a record with one after 90 days, and sends a leaf none.

use homestate_core::{
    DeviceId,
    batch::Operation,
    contract::{self, ACTION_PREFIX, ActionId, ActionRecord},
    system,
    view::ItemView,
    wire::LogChunk,
};

use crate::{Result, StoreTransaction};

/// Followed by the request id.
const DOCUMENT_PREFIX: &str = "leaf/action/";

/// The decided records that a download may remove.
pub struct OwnRecords(Vec<(ActionId, ActionRecord)>);

impl OwnRecords {
    /// Reads the records that `chunk` retires, or all of them ahead of the end of a catch-up.
    pub fn read(transaction: &mut StoreTransaction<'_>, chunk: Option<&LogChunk>) -> Result<Self> {
        let (device, mut records) = (transaction.store.get_principal().device, Vec::new());
        let ids: Vec<_> = match chunk {
            _ if !transaction.store.is_leaf => Vec::new(),
            Some(chunk) => {
                let entries = chunk.records.iter().flat_map(|record| record.batch.iter_entries());
                let retirements = entries.filter(|entry| entry.header.operation == Operation::Retire);
                retirements.filter_map(|entry| ActionId::parse_key(entry.header.key)).collect()
            }
            None => {
                let items = transaction.list_items(ACTION_PREFIX, None, usize::MAX)?;
                items.iter().filter_map(|item| ActionId::parse_key(&item.key)).collect()
            }
        };
        for id in ids.into_iter().filter(|id| id.device == device) {
            records.extend(contract::get_record(transaction, &id)?.map(|record| (id, record)));
        }
        Ok(Self(records))
    }

    /// Stores the summary of each record that the download has removed.
    pub fn keep_removed(self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        for (id, record) in self.0 {
            if transaction.get_item(&id.build_key(ACTION_PREFIX))?.is_absent() {
                let summary = system::encode_value(&contract::summarize_record(id.device, record))?;
                transaction.write_document(&format!("{DOCUMENT_PREFIX}{}", id.request_id), &summary)?;
            }
        }
        Ok(())
    }
}

/// See [`ItemView::read_own_summary`].
pub fn read_summary(transaction: &StoreTransaction<'_>, request_id: &str, device: DeviceId) -> Result<Option<Vec<u8>>> {
    if !transaction.store.is_leaf || device != transaction.store.get_principal().device {
        return Ok(None);
    }
    transaction.read_document(&format!("{DOCUMENT_PREFIX}{request_id}"))
}
