//! Allowances: a budget's spends and shares count against each of its ancestors too.
//!
//! A ledger stores only its own amounts, and a [`Level`] sums those of a budget and its descendants when it is read. So a
//! refund, a write-off or a merge after a restore changes one ledger, and cannot leave a parent out of step.

use super::{
    Ledger,
    holders::clamp_amount,
    ledger::{get_ledger, list_stored_ledgers},
    split::scale_down,
};
use crate::{DeviceId, Result, model::Spend, view::ItemView};

/// The ledgers that have a parent or a child, except the one that the caller has.
#[derive(Default)]
pub(super) struct Relatives {
    pub ledgers: Vec<Ledger>,
    /// One has only estimated totals, until its next update.
    pub has_migration: bool,
}

/// One ledger among its [`Relatives`].
#[derive(Clone, Copy)]
pub(super) struct Tree<'a> {
    own: &'a Ledger,
    others: &'a [Ledger],
}

/// A budget with its descendants.
pub(super) struct Level<'a> {
    pub ledger: &'a Ledger,
    /// Includes `ledger`.
    pub members: Vec<&'a Ledger>,
    /// In the period of `ledger`.
    pub spent: u64,
    pub outstanding: u64,
    pub reserved: u64,
}

impl Ledger {
    pub(super) fn has_relatives(&self) -> bool {
        self.parent.is_some() || self.has_had_children
    }
}

impl Relatives {
    /// With `now_ms`, their totals are those of that time.
    pub fn load(view: &mut dyn ItemView, own: &Ledger, now_ms: Option<i64>) -> Result<Self> {
        let mut relatives = Self::default();
        for mut stored in if own.has_relatives() { list_stored_ledgers(view)? } else { Vec::new() } {
            if stored.ledger.name != own.name && stored.ledger.has_relatives() {
                now_ms.map_or(Ok(()), |now_ms| stored.ledger.advance_time(now_ms))?;
                relatives.has_migration |= stored.migration.is_some();
                relatives.ledgers.push(stored.ledger);
            }
        }
        Ok(relatives)
    }

    pub fn build_tree<'a>(&'a self, own: &'a Ledger) -> Tree<'a> {
        Tree { own, others: &self.ledgers }
    }
}

impl<'a> Tree<'a> {
    fn iter_ledgers(self) -> impl Iterator<Item = &'a Ledger> {
        self.others.iter().chain([self.own])
    }

    /// Returns `ledger` and its ancestors. The changes of two logs can form a cycle, which ends the path.
    fn list_path(self, ledger: &'a Ledger) -> Vec<&'a Ledger> {
        let mut path = vec![ledger];
        while let Some(name) = path.last().and_then(|last| last.parent.as_ref())
            && let Some(parent) = self.iter_ledgers().find(|ledger| ledger.name == *name)
            && !contains_ledger(&path, name)
        {
            path.push(parent);
        }
        path
    }

    fn list_children(self, ledger: &'a Ledger) -> Vec<&'a Ledger> {
        let path = self.list_path(ledger);
        let is_child =
            |other: &&Ledger| other.parent.as_ref() == Some(&ledger.name) && !contains_ledger(&path, &other.name);
        self.iter_ledgers().filter(is_child).collect()
    }

    fn build_level(self, ledger: &'a Ledger) -> Level<'a> {
        let members =
            Vec::from_iter(self.iter_ledgers().filter(|other| contains_ledger(&self.list_path(other), &ledger.name)));
        let totals =
            members.iter().map(|member| member.totals).reduce(|left, right| left.combine(right, i128::saturating_add));
        let sum = |get_amount: fn(&Ledger) -> u64| {
            members.iter().map(|member| get_amount(member)).fold(0, u64::saturating_add)
        };
        Level {
            spent: totals.map_or(0, |totals| clamp_amount(totals.get_amount(ledger.definition.period))),
            outstanding: sum(Ledger::get_outstanding),
            reserved: sum(Ledger::get_reserved),
            ledger,
            members,
        }
    }

    /// Returns the level of the own ledger, and then those of its ancestors.
    pub fn list_levels(self) -> Vec<Level<'a>> {
        self.list_path(self.own).into_iter().map(|ledger| self.build_level(ledger)).collect()
    }

    /// Returns what the shares of `ledger` and its descendants would total if no ancestor limited them.
    fn compute_demand(self, ledger: &'a Ledger) -> u64 {
        let own_demand = ledger.targets.as_ref().map_or(ledger.definition.escrow, |targets| targets.values().sum());
        self.build_level(ledger).get_ceiling().min(own_demand.saturating_add(self.sum_child_demands(ledger)))
    }

    fn sum_child_demands(self, ledger: &'a Ledger) -> u64 {
        self.list_children(ledger).into_iter().map(|child| self.compute_demand(child)).sum()
    }

    /// Returns what the own ledger's shares may total. Children divide their parent's ceiling, and its holders get the rest,
    /// or they would take it all. The result does not depend on any share, so the splits of a tree reach a fixed point.
    pub fn compute_ceiling(self) -> u64 {
        let path = self.list_path(self.own);
        let mut ceiling = self.build_level(path[path.len() - 1]).get_ceiling();
        for pair in path.windows(2).rev() {
            let demand = self.compute_demand(pair[0]);
            ceiling = scale_down(demand, ceiling, self.sum_child_demands(pair[1]).max(demand));
        }
        ceiling.saturating_sub(self.sum_child_demands(self.own))
    }

    /// Describes why `member` may neither spend nor hold the own budget. A member that has allowances under a root spends
    /// nothing else under it, or they would cap nothing.
    pub fn find_member_violation(self, member: &str) -> Option<String> {
        let path = self.list_path(self.own);
        let mut restrictions =
            path.iter().filter_map(|ledger| Some((&ledger.name, ledger.member.as_ref()?))).peekable();
        if restrictions.peek().is_some() {
            let (name, allowed) = restrictions.find(|(_, allowed)| *allowed != member)?;
            return Some(format!("only member {allowed:?} may spend from budget {name:?}"));
        }
        let root = &path[path.len() - 1].name;
        let is_allowance = |ledger: &&Ledger| {
            ledger.member.as_deref() == Some(member) && contains_ledger(&self.list_path(ledger), root)
        };
        let (allowance, name) = (&self.others.iter().find(is_allowance)?.name, &self.own.name);
        Some(format!("member {member:?} must spend from its allowance {allowance:?}, not from budget {name:?}"))
    }

    /// Returns `false` only if every member may spend the own budget.
    pub fn is_restricted(self) -> bool {
        self.iter_ledgers().any(|ledger| ledger.member.is_some())
    }
}

fn contains_ledger(ledgers: &[&Ledger], name: &str) -> bool {
    ledgers.iter().any(|ledger| ledger.name == name)
}

impl Level<'_> {
    pub fn contains_budget(&self, name: &str) -> bool {
        contains_ledger(&self.members, name)
    }

    /// Returns the free pool.
    pub fn get_available(&self) -> u64 {
        self.ledger.definition.limit.saturating_sub(self.spent).saturating_sub(self.outstanding)
    }

    /// Returns the part of the limit that is neither charged nor reserved for a gated spend.
    pub fn get_unreserved(&self) -> u64 {
        self.ledger.definition.limit.saturating_sub(self.spent).saturating_sub(self.reserved)
    }

    fn get_ceiling(&self) -> u64 {
        self.get_unreserved().min(self.ledger.definition.escrow)
    }

    /// Returns what a gated spend could get if every share were released, and if only those of `devices` were.
    pub fn compute_recall_bounds(&self, devices: &[DeviceId]) -> (u64, u64) {
        let (mut recallable, mut releasable) = (0, 0);
        for ledger in &self.members {
            let is_connected = |account: &&super::Account| {
                devices.contains(&account.device)
                    && ledger.get_active_account(account.device).is_some_and(|active| active.holder == account.holder)
            };
            for account in ledger.accounts.iter().filter(is_connected) {
                recallable += account.share;
                // A holder that has returned is about to release its write-off.
                releasable += ledger.get_charged_write_off(account);
            }
        }
        let unspent = self.ledger.definition.limit.saturating_sub(self.spent.saturating_sub(releasable));
        (unspent, unspent.saturating_sub(self.outstanding.saturating_sub(recallable)))
    }
}

/// Returns `None` for an unknown budget.
pub(super) fn with_tree<T>(
    view: &mut dyn ItemView,
    budget: &str,
    now_ms: Option<i64>,
    read: impl FnOnce(Tree<'_>) -> T,
) -> Result<Option<T>> {
    let Some(mut ledger) = get_ledger(view, budget)? else { return Ok(None) };
    now_ms.map_or(Ok(()), |now_ms| ledger.advance_time(now_ms))?;
    Ok(Some(read(Relatives::load(view, &ledger, now_ms)?.build_tree(&ledger))))
}

/// Reports whether `budget` is `ancestor` or one of its descendants.
pub(crate) fn counts_against(view: &mut dyn ItemView, budget: &str, ancestor: &str) -> Result<bool> {
    Ok(budget == ancestor
        || with_tree(view, budget, None, |tree| contains_ledger(&tree.list_path(tree.own), ancestor))? == Some(true))
}

/// Describes why `member` may not spend from `budget`.
pub(crate) fn find_member_violation(view: &mut dyn ItemView, budget: &str, member: &str) -> Result<Option<String>> {
    Ok(with_tree(view, budget, None, |tree| tree.find_member_violation(member))?.flatten())
}

/// Returns an upper bound of what `spend` could be charged at `now_ms` after the `earlier` spends of its group, or `None` for
/// an unknown budget.
pub(crate) fn get_unspent_amount(
    view: &mut dyn ItemView,
    spend: &Spend,
    earlier: &[&Spend],
    now_ms: i64,
) -> Result<Option<u64>> {
    with_tree(view, &spend.budget, Some(now_ms), |tree| {
        let devices =
            Vec::from_iter(tree.iter_ledgers().flat_map(|ledger| &ledger.accounts).map(|account| account.device));
        let compute_remainder = |level: &Level<'_>| {
            let counted = earlier.iter().filter(|spend| level.contains_budget(&spend.budget));
            level.compute_recall_bounds(&devices).0.saturating_sub(counted.map(|spend| spend.amount).sum())
        };
        tree.list_levels().iter().map(compute_remainder).min().unwrap_or(0)
    })
}

/// Returns the index of the first of `spends` with which their sum exceeds a level, if `devices` release their shares.
pub(crate) fn find_first_excess(
    view: &mut dyn ItemView,
    spends: &[&Spend],
    devices: &[DeviceId],
    now_ms: i64,
) -> Result<Option<usize>> {
    for (index, spend) in spends.iter().enumerate() {
        let is_exceeded = |level: &Level<'_>| {
            let counted = spends[..=index].iter().filter(|spend| level.contains_budget(&spend.budget));
            counted.map(|spend| spend.amount).sum::<u64>() > level.compute_recall_bounds(devices).1
        };
        if with_tree(view, &spend.budget, Some(now_ms), |tree| tree.list_levels().iter().any(is_exceeded))?
            == Some(true)
        {
            return Ok(Some(index));
        }
    }
    Ok(None)
}
