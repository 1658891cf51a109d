//! Turns the holders' counters into facts, and keeps the totals that a ledger caches equal to the sum of the facts.

use super::{
    Account, Day, HolderFacts, Ledger, PeriodLength, Totals,
    account::list_closed_accounts,
    facts::{FactsUpdate, compute_totals, get_facts, list_facts},
    holders::{Holders, clamp_amount},
    migration::Migration,
};
use crate::{Result, model::charge::list_charges, view::ItemView};

impl Ledger {
    /// Applies `change` to the account at `index` and to its facts, and their difference to the totals.
    pub(super) fn change_facts(
        &mut self,
        view: &mut dyn ItemView,
        index: usize,
        change: impl FnOnce(&mut HolderFacts, &mut Account),
    ) -> Result<Option<FactsUpdate>> {
        let account = &mut self.accounts[index];
        let stored = get_facts(view, &self.name, account.holder)?;
        let mut facts = stored.clone();
        facts.include_account(account);
        for (day, amount) in facts.iter_charges(account.explained_write_off) {
            self.totals.add_amount(day.min(self.totals.get_day()), -i128::from(amount));
        }
        change(&mut facts, account);
        facts.cache_in_account(account);
        for (day, amount) in facts.iter_charges(account.explained_write_off) {
            self.totals.add_amount(day.min(self.totals.get_day()), amount.into());
        }
        Ok((facts != stored).then_some(FactsUpdate { holder: account.holder, device: account.device, facts }))
    }

    /// Charges what the holders have reported since the last call, and updates the shares.
    pub(super) fn absorb_counters(&mut self, view: &mut dyn ItemView, holders: &Holders) -> Result<Vec<FactsUpdate>> {
        let (today, mut updates) = (self.totals.get_day(), Vec::new());
        for index in 0..self.accounts.len() {
            let account = &mut self.accounts[index];
            let outflow = holders.get_outflow(account, &self.name);
            let mut debt = outflow.saturating_sub(holders.get_inflow(account, &self.name));
            if holders.has_forked(account.holder, &self.name) {
                // One history used what another released. Uncovered, the debt would block every later grant.
                account.granted = account.granted.saturating_add(debt);
                account.covered_overdraft = account.covered_overdraft.saturating_add(std::mem::take(&mut debt));
            }
            account.share = clamp_amount(holders.get_balance(account, &self.name));
            let Some(counters) = holders.get(account.holder, &self.name) else { continue };
            let overdraft = holders.get_overdraft(account.holder, &self.name);
            if counters.spent <= account.spent
                && overdraft <= account.charged_overdraft
                && outflow.min(account.write_off_mark) == account.explained_write_off
                && debt == 0
            {
                continue;
            }
            let mut spend_marks = Vec::new();
            for (end_ms, spent) in counters.spent_before.range(..self.day_end_ms) {
                let day = Day::find_containing(end_ms.saturating_sub(1), &self.time_zone)?;
                spend_marks.push((day, counters.spent.min(*spent)));
            }
            spend_marks.push((today, counters.spent));
            let received = clamp_amount(holders.get_received(account.holder, &self.name));
            updates.extend(self.change_facts(view, index, |facts, account| {
                spend_marks.into_iter().for_each(|(day, spent)| facts.spends.append_mark(day, spent));
                facts.overdrafts.append_mark(today, overdraft);
                account.explained_write_off = outflow.min(facts.write_offs.get_value());
                if debt > 0 {
                    facts.expected_transfers = facts.expected_transfers.max(received.saturating_add(debt));
                }
            })?);
        }
        Ok(updates)
    }

    /// Computes the totals from the facts alone, after adding those of the versions in `migration`.
    pub(super) fn recompute_totals(
        &mut self,
        view: &mut dyn ItemView,
        migration: &Migration,
    ) -> Result<Vec<FactsUpdate>> {
        let stored = list_facts(view, &self.name)?;
        let (mut all_facts, mut updates) = (stored.clone(), Vec::new());
        migration.add_facts(view, self, &mut all_facts)?;
        let mut closed = list_closed_accounts(view, &self.name)?;
        closed.retain(|holder, _| self.get_account(*holder).is_none());
        for account in self.accounts.iter_mut().chain(closed.values_mut()) {
            let facts = all_facts.entry(account.holder).or_default();
            facts.include_account(account);
            facts.cache_in_account(account);
            if stored.get(&account.holder).unwrap_or(&HolderFacts::default()) != facts {
                updates.push(FactsUpdate { holder: account.holder, device: account.device, facts: facts.clone() });
            }
        }
        let get_outflow =
            |holder| self.get_account(holder).or(closed.get(&holder)).map_or(0, |own| own.explained_write_off);
        let holders = all_facts.iter().map(|(holder, facts)| (*holder, (facts, get_outflow(*holder)))).collect();
        let mut charges = list_charges(view)?;
        charges.retain(|charge| charge.spend.budget == self.name);
        let dated = compute_totals(self.totals.get_day(), &self.time_zone, &charges, &holders)?;
        if let Some(legacy) = migration.find_exact_totals(self)? {
            self.undated_totals = Some(legacy.combine(dated, |legacy, dated| (legacy - dated.max(0)).max(0)));
            // Where the version's own total explains every undated amount, it is exact.
            let excess = dated.combine(legacy, i128::saturating_sub);
            let is_exact = |length| !self.would_count_undated(length) || excess.get_amount(length) <= 0;
            if PeriodLength::ALL.into_iter().all(is_exact) {
                self.undated_before_day = None;
            }
        }
        self.totals = self.undated_totals.map_or(dated, |undated| dated.combine(undated, i128::saturating_add));
        self.update_period()?;
        Ok(updates)
    }

    /// Applies a `credit` of an escrow spend on `day` to the later periods whose undated totals may include that spend.
    /// They get an overcharge and no refund, so they become upper bounds.
    pub(super) fn credit_undated_totals(&mut self, day: Day, credit: i128) {
        let (Some(undated), today) = (self.undated_totals, self.totals.get_day()) else { return };
        let may_include = |length| undated.get_amount(length) > 0 && day < today.get_period_start(length);
        if PeriodLength::ALL.into_iter().any(may_include) {
            let overcharge =
                Totals::from_amounts(today, |length| if may_include(length) { (-credit).max(0) } else { 0 });
            self.totals = self.totals.combine(overcharge, i128::saturating_add);
            self.undated_totals = Some(undated.combine(overcharge, i128::saturating_add));
            self.undated_before_day = Some(today);
        }
    }

    /// Reports whether a change of the period to `length` would count amounts that may precede the new period.
    pub(super) fn would_count_undated(&self, length: PeriodLength) -> bool {
        let first_day = self.totals.get_day().get_period_start(length);
        first_day < self.get_first_day() && Some(first_day) < self.undated_before_day
    }
}
