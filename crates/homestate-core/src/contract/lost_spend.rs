//! The spends of [lost commits](crate::model::lost), so that a report on one can move its money.
//!
//! The rollback guard's encoding is fixed, so a spend is stored in tagged entries that follow the commit's fingerprint.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{ActionId, ActionRecord, Charge, Fingerprint, Spend, Submission, find_records, has_lost_fingerprint};
use crate::{
    DeviceId, Result,
    escrow::{ChargeFact, Funding, GuardCapacity, GuardState, HolderCounters, HolderId},
    model::{action::compute_hash, charge::list_charges, lost::list_possible_commits, summary::hash_request_id},
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

pub(super) const LOST_SPEND_PREFIX: &str = SystemKey::LostSpend.get_prefix();
const UNKNOWN_SPENDS_PREFIX: &str = SystemKey::UnknownSpends.get_prefix();

impl system::SystemValue for Charge {}

/// It usually fits in one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct GuardedSpend {
    budget_hash: [u8; 3],
    amount: u64,
    /// The holder's counter after the spend.
    spent: u64,
}

/// Lost commits of which the guard has only the total amounts.
#[derive(Serialize, Deserialize)]
pub(super) struct UnknownSpends {
    holder: HolderId,
    commits: Vec<Fingerprint>,
    /// For each budget, the part of the holder's counter that no known spend explains.
    gaps: Vec<GuardedSpend>,
}

impl system::SystemValue for UnknownSpends {}

impl UnknownSpends {
    /// Returns the item that lists the commit `id`, with its key, unless the spend of that commit is known.
    pub fn find(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<(String, Self)>> {
        for item in view.list_items(&format!("{UNKNOWN_SPENDS_PREFIX}{}/", id.device), None, usize::MAX)? {
            if let Some(unknown) = system::decode_item::<Self>(&item, |first, _| first)?
                && Fingerprint::find(&unknown.commits, &id.request_id)
                    .is_some_and(|lost| !lost.is_gate_commit(&id.request_id))
                && get_lost_charge(view, id)?.is_none()
            {
                return Ok(Some((item.key, unknown)));
            }
        }
        Ok(None)
    }
}

fn hash_budget(name: &str) -> Result<[u8; 3]> {
    compute_hash(&name).map(|hash| std::array::from_fn(|index| hash[index]))
}

fn build_key(device: DeviceId, request_hash: [u8; 8]) -> String {
    format!("{LOST_SPEND_PREFIX}{device}/{:016x}", u64::from_be_bytes(request_hash))
}

/// The escrow spends of the commits that one guard lists.
#[derive(Debug, Default)]
pub struct GuardedSpends(FxHashMap<Fingerprint, GuardedSpend>);

impl GuardedSpends {
    /// Removes the entries that [`Self::attach_to`] has added to `commits`, and decodes them.
    pub fn detach_from(commits: &mut VecDeque<Fingerprint>) -> Self {
        let entries = commits.make_contiguous().chunk_by(|_, next| next.get_attachment().is_some());
        let decode_spend = |entries: &[Fingerprint]| {
            let bytes = Vec::from_iter(entries[1..].iter().filter_map(Fingerprint::get_attachment).flatten());
            Some((entries[0], postcard::from_bytes(&bytes).ok()?))
        };
        let spends = Self(entries.filter_map(decode_spend).collect());
        commits.retain(|entry| entry.get_attachment().is_none());
        spends
    }

    /// Returns `state` with the spends of its commits, and forgets the other spends.
    pub fn attach_to(&mut self, state: &GuardState, capacity: GuardCapacity) -> Result<GuardState> {
        if self.0.is_empty() {
            return Ok(state.clone());
        }
        let mut free_count = capacity.entry_count.saturating_sub(state.commits.len());
        let (mut commits, mut spends) = (VecDeque::new(), std::mem::take(&mut self.0));
        for commit in state.commits.iter().rev() {
            if let Some(spend) = spends.remove(commit) {
                let bytes = postcard::to_stdvec(&spend)?;
                if let Some(rest) = free_count.checked_sub(bytes.chunks(8).len()) {
                    bytes.chunks(8).rev().for_each(|chunk| commits.push_front(Fingerprint::for_attachment(chunk)));
                    free_count = rest;
                }
                self.0.insert(*commit, spend);
            }
            commits.push_front(*commit);
        }
        Ok(GuardState { sequence: state.sequence, counters: state.counters.clone(), commits })
    }

    /// Adds the escrow spend of `record`, if it has one.
    pub fn add_spend(&mut self, commit: Fingerprint, record: &ActionRecord) -> Result<()> {
        if let Some(Charge { spend, funding: Funding::Share { spent, .. }, .. }) =
            record.get_commit().and_then(|commit| commit.charge.as_ref())
        {
            let budget_hash = hash_budget(&spend.budget)?;
            self.0.insert(commit, GuardedSpend { budget_hash, amount: spend.amount, spent: *spent });
        }
        Ok(())
    }

    /// 0.2.0 guarded no spend. If only one lost commit lacks it, it is the part of the counters of `state` that neither
    /// `logged` nor a later spend explains. Otherwise the amounts are unknown until [`Self::record_resubmission`].
    /// Call it once the lost commits have their duplicate records.
    pub fn infer_missing_spend(
        &mut self,
        transaction: &mut dyn Transaction,
        (device, holder): (DeviceId, HolderId),
        state: &GuardState,
        logged: &HolderCounters,
    ) -> Result<()> {
        let mut commits = list_possible_commits(transaction, device, &state.commits)?;
        commits.retain(|lost| !self.0.contains_key(lost));
        if commits.is_empty() {
            return Ok(());
        }
        let (mut gaps, mut is_ambiguous) = (Vec::new(), has_foreign_record(transaction, (device, holder), state)?);
        for (budget, counters) in &state.counters.0 {
            let budget_hash = hash_budget(budget)?;
            let start = logged.0.get(budget).map_or(0, |counters| counters.spent);
            let later_spends = self.0.values().filter(|spend| spend.budget_hash == budget_hash && spend.spent > start);
            let spent =
                later_spends.map(|spend| spend.spent.saturating_sub(spend.amount)).fold(counters.spent, u64::min);
            // Damage can lose the counters and keep a record.
            let is_in_gap = |charge: &ChargeFact| {
                charge.spend.budget == *budget
                    && matches!(charge.funding, Funding::Share { holder: spender, spent } if spender == holder && spent > start)
            };
            is_ambiguous |= list_charges(transaction)?.iter().any(is_in_gap);
            gaps.extend((spent > start).then(|| GuardedSpend { budget_hash, amount: spent - start, spent }));
        }
        match (&commits[..], &gaps[..]) {
            (_, []) => {}
            (&[commit], &[spend]) if !is_ambiguous => _ = self.0.insert(commit, spend),
            _ => {
                // Only a guard of a fixed size has dropped spends, and its entries precede all later ones.
                commits.truncate(GuardState::MAX_ENTRY_COUNT);
                let key = format!("{UNKNOWN_SPENDS_PREFIX}{device}/{holder}/{}", state.sequence);
                system::write_value(transaction, &key, &UnknownSpends { holder, commits, gaps })?;
            }
        }
        Ok(())
    }

    /// Takes the spend of a lost commit of `device` from its resubmission, if that was unknown. Returns whether it was.
    pub fn record_resubmission(
        transaction: &mut dyn Transaction,
        device: DeviceId,
        submission: &Submission,
    ) -> Result<bool> {
        let id = ActionId::new(&submission.request_id, device);
        let Some((key, mut unknown)) = UnknownSpends::find(transaction, &id)? else { return Ok(false) };
        unknown.commits.retain(|commit| *commit != Fingerprint::new(submission));
        if let Some(spend) = &submission.spend
            && let budget_hash = hash_budget(&spend.budget)?
            && let Some(gap) =
                unknown.gaps.iter_mut().find(|gap| gap.budget_hash == budget_hash && gap.amount >= spend.amount)
        {
            let charge = Charge::new(spend.clone(), Funding::Share { holder: unknown.holder, spent: gap.spent });
            (gap.amount, gap.spent) = (gap.amount - spend.amount, gap.spent - spend.amount);
            system::write_value(transaction, &build_key(device, hash_request_id(&id.request_id)), &charge)?;
        }
        match unknown.commits.is_empty() || unknown.gaps.iter().all(|gap| gap.amount == 0) {
            true => system::delete_value(transaction, &key).map(|()| true),
            false => system::write_value(transaction, &key, &unknown).map(|()| true),
        }
    }

    /// Writes the charge of each lost one of `commits`. Call it in the transaction that merges `state` into the log.
    pub fn record_lost_spends(
        &self,
        transaction: &mut dyn Transaction,
        (device, holder): (DeviceId, HolderId),
        state: &GuardState,
        commits: &[Fingerprint],
    ) -> Result<()> {
        for (commit, guarded) in commits.iter().filter_map(|commit| Some((*commit, self.0.get(commit)?))) {
            let mut budgets =
                state.counters.0.keys().filter(|name| hash_budget(name).ok() == Some(guarded.budget_hash));
            let key = build_key(device, commit.request_hash);
            if let (Some(budget), None) = (budgets.next(), budgets.next())
                && has_lost_fingerprint(transaction, device, commit)?
                && transaction.get_item(&key)?.is_absent()
            {
                let spend = Spend { budget: budget.clone(), amount: guarded.amount };
                let charge = Charge::new(spend, Funding::Share { holder, spent: guarded.spent });
                system::write_value(transaction, &key, &charge)?;
            }
        }
        Ok(())
    }
}

/// Reports whether the request id of a commit in `state` has the record of another commit, which hides a lost one.
fn has_foreign_record(
    view: &mut dyn ItemView,
    (device, holder): (DeviceId, HolderId),
    state: &GuardState,
) -> Result<bool> {
    let guarded: FxHashMap<_, _> = state.commits.iter().map(|commit| (commit.request_hash, *commit)).collect();
    let is_own =
        |charge: &Charge| matches!(charge.funding, Funding::Share { holder: spender, .. } if spender == holder);
    Ok(find_records(view, |id, _| id.device == device)?.iter().any(|(id, record)| {
        let recorded = Fingerprint::from_hash(&id.request_id, &record.content_hash);
        let charge = record.get_commit().and_then(|commit| commit.charge.as_ref());
        guarded.get(&recorded.request_hash).is_some_and(|commit| *commit != recorded || !charge.is_none_or(is_own))
    }))
}

pub(super) fn get_lost_charge(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Charge>> {
    system::read_first_value(view, &build_key(id.device, hash_request_id(&id.request_id)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::escrow::{MAX_AMOUNT, MAX_GUARDED_COMMITS};

    #[test]
    fn full_guard_keeps_every_commit_and_the_newest_spends() {
        let commits = (0..MAX_GUARDED_COMMITS).map(|index| Fingerprint::from_hash(&index.to_string(), &[1; 16]));
        let state = GuardState { commits: commits.collect(), ..GuardState::default() };
        for (amount, expected_count) in [(100, 9000), (MAX_AMOUNT, 3000)] {
            let spend = GuardedSpend { budget_hash: [7; 3], amount, spent: amount };
            let mut spends = GuardedSpends(state.commits.iter().map(|commit| (*commit, spend)).collect());
            let mut stored = spends.attach_to(&state, GuardCapacity::FIXED).unwrap();
            assert_eq!(stored.commits.len(), GuardState::MAX_ENTRY_COUNT);
            let decoded = GuardedSpends::detach_from(&mut stored.commits).0;
            assert_eq!((&stored, decoded.len()), (&state, expected_count));
            assert!(state.commits.iter().rev().take(expected_count).all(|commit| decoded[commit] == spend));
        }
    }
}
