//! Finds a submitter's unsettled `writes_on_success` by key, at a cost that does not grow with its other actions.
//!
//! An action has one empty item for each bucket of its keys. A bucket is one byte of a key's hash, which bounds the items of an
//! action and reveals no erased key.

use std::collections::BTreeSet;

use sha2::{Digest, Sha256};

use crate::{
    DeviceId, Position, Result,
    item::PreparedWrite,
    model::ActionId,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const INDEX_PREFIX: &str = SystemKey::SuccessIndex.get_prefix();
/// Of the latest actions in each bucket. The write of an earlier one stays as a conflict.
const MAX_LISTED_ACTIONS: usize = 64;

fn list_bucket_prefixes(submitter: DeviceId, writes: &[PreparedWrite]) -> impl Iterator<Item = String> {
    let buckets = BTreeSet::from_iter(writes.iter().map(|write| Sha256::digest(&write.key)[0]));
    buckets.into_iter().map(move |bucket| format!("{INDEX_PREFIX}{submitter}/{bucket:02x}/"))
}

/// Returns the keys of the entries of `id`, which was submitted at `position`. Those of later actions sort first.
pub(super) fn list_entry_keys(id: &ActionId, position: Position, writes: &[PreparedWrite]) -> BTreeSet<String> {
    list_bucket_prefixes(id.device, writes)
        .map(|prefix| format!("{prefix}{:016x}/{}", !position, id.request_id))
        .collect()
}

pub(super) fn add_entries(transaction: &mut dyn Transaction, keys: &BTreeSet<String>) -> Result<()> {
    keys.iter().try_for_each(|key| system::write_value(transaction, key, &true))
}

pub(super) fn delete_entries(transaction: &mut dyn Transaction, keys: &BTreeSet<String>) -> Result<()> {
    for key in keys {
        if !transaction.get_versions(key)?.is_absent() {
            system::delete_value(transaction, key)?;
        }
    }
    Ok(())
}

/// Returns the actions of `submitter` whose `writes_on_success` may share a key with `writes`.
pub(super) fn list_candidates(
    view: &mut dyn ItemView,
    submitter: DeviceId,
    writes: &[PreparedWrite],
) -> Result<BTreeSet<ActionId>> {
    let mut ids = BTreeSet::new();
    for prefix in list_bucket_prefixes(submitter, writes) {
        for item in view.list_items(&prefix, None, MAX_LISTED_ACTIONS)? {
            ids.extend(
                item.key[prefix.len()..].split_once('/').map(|(_, request_id)| ActionId::new(request_id, submitter)),
            );
        }
    }
    Ok(ids)
}
