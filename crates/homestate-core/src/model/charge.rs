//! The money side of the committed actions, without the rest of their records. It is all that a ledger reads of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionRecord, Commit, Spend, find_records, get_record,
    lost_report::{find_reports, list_reported_ids},
    summary::{ActionHash, find_summarized_commits},
};
use crate::{Result, id::HolderId, membership, view::ItemView};

/// Names the action of a charge without revealing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChargeId(ActionHash);

impl ChargeId {
    pub fn for_action(id: &ActionId) -> Self {
        Self(ActionHash::new(id))
    }
}

/// Where a committed action's money came from. It determines the day of the charge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Funding {
    /// `time_ms` lies in the charged day. Before 0.4.0 it was the start of the charged period.
    Gate { time_ms: i64 },
    /// `spent` is the holder's counter after the spend.
    Share { holder: HolderId, spent: u64 },
}

impl Funding {
    /// Combines the fundings of an action that has committed twice. A holder's counter has an escrow spend in any case,
    /// so a debit at the gate wins. Of two such debits the later one wins, because its period may still be open.
    pub fn merge(self, other: Self) -> Self {
        let get_time_ms = |funding: &Self| if let Self::Gate { time_ms } = funding { Some(*time_ms) } else { None };
        std::cmp::max_by_key(other, self, get_time_ms)
    }
}

/// All that a ledger needs of one committed action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChargeFact {
    pub id: ChargeId,
    /// The submitter's member. `None` for the cloud service.
    pub member: Option<String>,
    pub spend: Spend,
    pub funding: Funding,
    /// What the ledger has returned of `spend.amount`, or if negative, charged beyond it.
    pub credited: i64,
}

impl ActionRecord {
    /// Returns the funding of the action's charge. The decision dates a debit of a release before 0.4.0.
    pub(crate) fn find_funding(&self) -> Option<Funding> {
        let funding = self.get_commit()?.charge.as_ref()?.funding;
        Some(match (funding, self.decided_at_ms) {
            (Funding::Gate { time_ms }, Some(decided_at_ms)) => Funding::Gate { time_ms: time_ms.max(decided_at_ms) },
            _ => funding,
        })
    }
}

/// Returns one charge per committed action that has a spend, also if the action is summarized, or lost and reported.
/// It reads every record: only for merges.
pub(crate) fn list_charges(view: &mut dyn ItemView) -> Result<Vec<ChargeFact>> {
    let has_charge = |commit: &Commit| commit.charge.is_some();
    let mut records = find_summarized_commits(view, has_charge)?;
    let stored = find_records(view, |_, commit| has_charge(commit))?;
    records.extend(stored.into_iter().map(|(id, record)| (ActionHash::new(&id), record)));
    for id in list_reported_ids(view)? {
        if get_record(view, &id)?.is_none() {
            records.extend(find_reports(view, &id)?.map(|record| (ActionHash::new(&id), record)));
        }
    }
    let members = BTreeMap::from_iter(
        membership::list_devices_and_sign_ins(view)?.into_iter().map(|own| (own.device, own.member)),
    );
    let build_fact = |(action, mut record): (ActionHash, ActionRecord)| {
        let (funding, charge) = (record.find_funding()?, record.get_commit_mut()?.charge.take()?);
        let member = members.get(&action.device).cloned();
        Some(ChargeFact { id: ChargeId(action), member, spend: charge.spend, funding, credited: charge.credited })
    };
    Ok(records.into_iter().filter_map(build_fact).collect())
}
