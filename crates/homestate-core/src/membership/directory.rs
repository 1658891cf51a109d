//! A shard's directory: the log with the reserved household suffix 0, which no device can join.
//!
//! It maps external ids to households, so that creation is idempotent although a household is
//! placed on a random shard. An external id always belongs to the same directories.

use crate::{
    HouseholdId, Result,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const KEY_PREFIX: &str = SystemKey::ExternalId.get_prefix();
const LIST_PAGE_ITEMS: usize = 256;

pub fn get_directory_id(shard: u32) -> HouseholdId {
    HouseholdId { shard, suffix: 0 }
}

pub fn is_directory(household: HouseholdId) -> bool {
    household == get_directory_id(household.shard)
}

/// Returns the household that `external_id` names, which is `candidate` if it named none.
pub(crate) fn reserve_external_id(
    transaction: &mut dyn Transaction,
    external_id: &str,
    candidate: HouseholdId,
) -> Result<HouseholdId> {
    match find_household(transaction, external_id)? {
        Some(household) => Ok(household),
        None => system::write_value(transaction, &build_key(external_id), &candidate).map(|()| candidate),
    }
}

pub(crate) fn release_external_id(
    transaction: &mut dyn Transaction,
    external_id: &str,
    household: HouseholdId,
) -> Result<()> {
    if find_household(transaction, external_id)? == Some(household) {
        system::delete_value(transaction, &build_key(external_id))?;
    }
    Ok(())
}

pub fn find_household(view: &mut (impl ItemView + ?Sized), external_id: &str) -> Result<Option<HouseholdId>> {
    system::read_value(view, &build_key(external_id), HouseholdId::min)
}

pub(crate) fn list_external_ids(view: &mut dyn ItemView, after_id: Option<&str>) -> Result<Vec<(String, HouseholdId)>> {
    let mut entries = Vec::new();
    for item in view.list_items(KEY_PREFIX, after_id.map(build_key).as_deref(), LIST_PAGE_ITEMS)? {
        let household = system::decode_item(&item, HouseholdId::min)?;
        entries.extend(household.map(|household| (item.key[KEY_PREFIX.len()..].to_owned(), household)));
    }
    Ok(entries)
}

fn build_key(external_id: &str) -> String {
    format!("{KEY_PREFIX}{external_id}")
}
