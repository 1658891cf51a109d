//! Escrow spends that the log has only in their action's record, because damage to a store has destroyed the counters.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Funding, HolderId, get_counters};
use crate::{
    DeviceId, Result,
    model::Spend,
    system::{self, SystemKey, is_reupload_running},
    view::{ItemView, Transaction},
};

const RECORDED_SPENDS_KEY: &str = SystemKey::RecordedSpends.get_key();

/// By holder and budget, a lower bound of the `spent` counter, and the holder's device.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RecordedSpends(pub BTreeMap<(HolderId, String), (u64, DeviceId)>);

impl system::SystemValue for RecordedSpends {}

impl RecordedSpends {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        Ok(system::read_value(view, RECORDED_SPENDS_KEY, Self::merge)?.unwrap_or_default())
    }

    fn merge(mut self, other: Self) -> Self {
        for (counter, bound) in other.0 {
            self.0.entry(counter).and_modify(|known| *known = bound.max(*known)).or_insert(bound);
        }
        self
    }
}

/// Notes the escrow `spend` of `device` if its holder's counters lack it. Returns whether a ledger changes.
pub(crate) fn note_recorded_spend(
    transaction: &mut dyn Transaction,
    device: DeviceId,
    spend: &Spend,
    funding: Funding,
) -> Result<bool> {
    let Funding::Share { holder, spent } = funding else { return Ok(false) };
    let counted = get_counters(transaction, holder)?.0.get(&spend.budget).map_or(0, |counters| counters.spent);
    // A reupload has only the last counters, after the records.
    if spent <= counted || is_reupload_running(transaction)? {
        return Ok(false);
    }
    let mut spends = RecordedSpends::load(transaction)?;
    if spends.0.insert((holder, spend.budget.clone()), (spent, device)).is_some_and(|(known, _)| known >= spent) {
        return Ok(false);
    }
    system::write_value(transaction, RECORDED_SPENDS_KEY, &spends).map(|()| true)
}
