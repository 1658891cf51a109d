//! Splitting a budget's escrow among its holders: targets, recalls and grants.
//!
//! Only a connected holder is granted money, because a grant to an unreachable one could not be
//! taken back. Any holder may be asked to release. The result is a fixed point: a second call with
//! the same counters changes nothing, so an idle reconnect writes nothing.
//!
//! Targets that exceed the ceiling shrink in proportion. A holder that is merely between two syncs keeps its part, or the
//! first one to connect would take everything. One that has missed an owner's change gets its part only when it returns,
//! and the others hold that money meanwhile.

use super::{
    Account, Ledger,
    holders::{Holders, clamp_amount},
    received::ReceivedTransfers,
    tree::{Level, Relatives},
};
use crate::{
    DeviceId,
    model::{Spend, hold_index::HeldSpend},
};

/// The automatic split leaves this fraction (1/n) of the unspent limit to the gate.
const GATE_RESERVE_DIVISOR: u64 = 4;
/// The automatic split tolerates an excess of this fraction (1/n) of the target before it recalls.
const RECALL_TOLERANCE_DIVISOR: u64 = 8;

pub(super) struct SplitInputs<'a> {
    /// The devices that are not removed, and whose members may spend the budget.
    pub enrolled_devices: &'a [DeviceId],
    pub connected_devices: &'a [DeviceId],
    pub is_revoked_fleet_wide: bool,
    pub holders: &'a Holders,
    pub relatives: &'a Relatives,
    /// The gated spends that wait without a reservation. The share of each submitter must make room for its own.
    pub held_spends: Vec<HeldSpend>,
}

/// The limits of one account's share in a split.
struct ShareBounds {
    /// The share to grant up to.
    target: u64,
    /// The share above which to recall.
    kept: u64,
    /// What the held spends of its device need of its share.
    held_shortfall: u64,
    /// The total of the split's grants beyond which it gets none.
    grant_room: u64,
}

impl Ledger {
    pub(super) fn get_reserved(&self) -> u64 {
        self.reservations.iter().fold(0, |sum, reservation| sum.saturating_add(reservation.amount))
    }

    /// Returns the part of the limit that is neither charged nor reserved for a gated spend.
    fn get_unspent(&self) -> u64 {
        self.definition.limit.saturating_sub(self.get_spent()).saturating_sub(self.get_reserved())
    }

    /// Counts each device below its explicit target as absent, until the ledger is stored while it is connected.
    pub(super) fn reset_absent_devices(&mut self) {
        let get_share = |device| self.get_active_account(device).map_or(0, |account| account.share);
        let underfunded = self.targets.iter().flatten().filter(|(device, target)| get_share(**device) < **target);
        self.absent_devices = underfunded.map(|(device, _)| *device).collect();
    }

    /// Returns what the shares may total by this budget's own limits.
    pub(super) fn get_ceiling(&self, is_revoked_fleet_wide: bool) -> u64 {
        if is_revoked_fleet_wide { 0 } else { self.get_unspent().min(self.definition.escrow) }
    }
}

/// Recalls the shares that exceed their targets, and grants what is safely available to the rest.
pub(super) fn rebalance_shares(ledger: &mut Ledger, inputs: &SplitInputs<'_>, transfers: &mut ReceivedTransfers) {
    let tree = inputs.relatives.build_tree(ledger);
    let (levels, ceiling) = (tree.list_levels(), if inputs.is_revoked_fleet_wide { 0 } else { tree.compute_ceiling() });
    let unspent = levels.iter().map(Level::get_unreserved).fold(u64::MAX, u64::min);
    let mut requests = compute_requests(ledger, inputs, ceiling.min(unspent - unspent / GATE_RESERVE_DIVISOR));
    requests.iter_mut().for_each(|(device, amount)| *amount = amount.saturating_sub(get_stranded(ledger, *device)));
    let is_active = |index: usize| {
        let account = &ledger.accounts[index];
        ledger.get_active_account(account.device).is_some_and(|active| active.holder == account.holder)
    };
    let get_request = |index: usize| {
        let request = requests.iter().find(|(device, _)| *device == ledger.accounts[index].device);
        request.filter(|_| is_active(index)).map_or(0, |(_, amount)| *amount)
    };
    let is_connected =
        |index: usize| is_active(index) && inputs.connected_devices.contains(&ledger.accounts[index].device);
    let indexes = 0..ledger.accounts.len();
    let requested: u64 = requests.iter().map(|(_, amount)| amount).sum();
    let connected_requested: u64 = indexes.clone().filter(|&index| is_connected(index)).map(get_request).sum();
    let unreachable = indexes.clone().filter(|&index| !is_connected(index));
    let reachable_ceiling = unreachable.fold(ceiling, |rest, index| rest.saturating_sub(ledger.accounts[index].share));
    let is_absent = |device| ledger.absent_devices.contains(&device) && !inputs.connected_devices.contains(&device);
    let present_requested: u64 =
        requests.iter().filter(|(device, _)| !is_absent(*device)).map(|(_, amount)| amount).sum();
    let absent_accounts = ledger.accounts.iter().filter(|account| is_absent(account.device));
    let present_ceiling = absent_accounts.fold(ceiling, |rest, account| rest.saturating_sub(account.share));
    let is_over_limit = levels.iter().any(|level| level.outstanding > level.get_unreserved());
    // Each connected holder is asked for all that the waiting spends lack, so that the fastest ones decide them.
    let shortfall = levels.iter().map(|level| level.reserved.saturating_sub(level.get_available())).fold(0, u64::max);
    let reserved =
        levels.iter().filter(|level| level.reserved > level.get_available()).map(|level| level.reserved).max();
    let is_over_ceiling = ledger.get_outstanding() > ceiling;

    let bounds: Vec<ShareBounds> = indexes
        .map(|index| {
            let account = &ledger.accounts[index];
            let present_request = if is_absent(account.device) { 0 } else { get_request(index) };
            let fair_target = scale_down(get_request(index), ceiling, requested).max(scale_down(
                present_request,
                present_ceiling,
                present_requested,
            ));
            let is_eligible =
                inputs.enrolled_devices.contains(&account.device) && !ledger.revoked.contains(&account.device);
            let may_retain = is_active(index) && is_eligible && !is_over_ceiling;
            let excess = if may_retain { account.share.saturating_sub(fair_target) } else { 0 };
            let fair_share = fair_target + transfers.limit_retained(account.holder, excess);
            let (grant_room, held_shortfall) = subtract_held_spends(&inputs.held_spends, &levels, account.device);
            let held_shortfall = if is_active(index) { account.share.min(held_shortfall) } else { 0 };
            if !is_connected(index) {
                return ShareBounds { target: 0, kept: fair_share, held_shortfall, grant_room };
            }
            // More than the fair target would be recalled once the holder has disconnected.
            let target = scale_down(get_request(index), reachable_ceiling, connected_requested).min(fair_target);
            let kept = if is_over_limit { target } else { fair_share };
            let kept = reserved.map_or(kept, |reserved| kept.min(compute_recall_limit(account, shortfall, reserved)));
            ShareBounds { target, kept, held_shortfall, grant_room }
        })
        .collect();

    let is_tolerant = ledger.targets.is_none() && !is_over_ceiling;
    let (ceiling_room, mut granted_total) = (ceiling.saturating_sub(ledger.get_outstanding()), 0);
    for (account, bounds) in ledger.accounts.iter_mut().zip(bounds) {
        let ShareBounds { target, kept, held_shortfall: shortfall, grant_room } = bounds;
        let grantable = ceiling_room.min(grant_room).saturating_sub(granted_total);
        let tolerance = if is_tolerant { kept / RECALL_TOLERANCE_DIVISOR } else { 0 };
        let recall_to = (account.share > kept + tolerance).then_some(kept);
        account.recall_to = recall_to.into_iter().chain((shortfall > 0).then_some(account.share - shortfall)).min();
        // A written-off holder must release first. Its spends would otherwise explain the write-off.
        let grant = if account.get_written_off() > 0 { 0 } else { target.saturating_sub(account.share).min(grantable) };
        // A debt has been charged or is in another share. It is covered only with a grant, which shows that the limit allows it.
        let debt = if grant > 0 { clamp_amount(-inputs.holders.get_balance(account, &ledger.name)) } else { 0 };
        if let Some(granted) = account.granted.checked_add(grant.saturating_add(debt)) {
            account.granted = granted;
            account.pending_grant.amount += grant + debt;
            account.share += grant;
            granted_total += grant;
        }
    }
}

/// Returns the share that a connected holder may keep while the free pool lacks `shortfall` for the `reserved` spends.
///
/// A shortfall that outgrows the current recall means that other spends draw on the pool, and each release would arrive too
/// late. The holder is then asked for all of `reserved`, until the shortfall has ended.
fn compute_recall_limit(account: &Account, shortfall: u64, reserved: u64) -> u64 {
    let limit = account.share.saturating_sub(shortfall);
    match account.recall_to {
        Some(recall_to) if limit < recall_to => account.share.saturating_sub(reserved),
        recall_to => recall_to.unwrap_or(limit),
    }
}

/// Returns what every level's limit and cap leave for a grant to `device` beside the held spends, and what a free pool lacks
/// for its own. They count in their order, as far as the limit covers them. An unapproved one counts only for its submitter.
fn subtract_held_spends(held_spends: &[HeldSpend], levels: &[Level<'_>], device: DeviceId) -> (u64, u64) {
    let (mut grantable, mut largest_shortfall) = (u64::MAX, 0);
    for level in levels {
        let (mut unclaimed, mut shortfall) = (level.get_unreserved(), 0);
        for held in held_spends.iter().filter(|held| !held.is_unapproved || held.submitter == device) {
            let Spend { budget, amount } = &held.spend;
            if level.contains_budget(budget) && *amount <= unclaimed {
                if held.submitter == device {
                    shortfall += amount.saturating_sub(unclaimed.saturating_sub(level.outstanding));
                }
                unclaimed -= amount;
            }
        }
        largest_shortfall = largest_shortfall.max(shortfall);
        grantable = grantable.min(unclaimed.min(level.ledger.definition.escrow).saturating_sub(level.outstanding));
    }
    (grantable, largest_shortfall)
}

/// Returns what the replaced holders of `device` have, which counts against its target. Otherwise a
/// device that loses its guard at each start would strand one share after another.
fn get_stranded(ledger: &Ledger, device: DeviceId) -> u64 {
    let mut accounts = ledger.accounts.iter().rev().filter(|account| account.device == device);
    match accounts.next() {
        Some(active) if !active.is_reinstated => accounts.fold(0, |sum, account| sum.saturating_add(account.share)),
        _ => 0,
    }
}

/// Returns each eligible device's explicit target, or its part of `pool` by recent offline demand.
fn compute_requests(ledger: &Ledger, inputs: &SplitInputs<'_>, pool: u64) -> Vec<(DeviceId, u64)> {
    let eligible = inputs.enrolled_devices.iter().copied().filter(|device| !ledger.revoked.contains(device));
    if let Some(targets) = &ledger.targets {
        return eligible.filter_map(|device| Some((device, *targets.get(&device)?))).collect();
    }
    let get_demand = |device| ledger.get_active_account(device).map_or(0, |account| account.recent_demand);
    let demands: Vec<(DeviceId, u64)> =
        eligible.map(|device| (device, get_demand(device).min(super::MAX_AMOUNT))).collect();
    let device_count = demands.len().max(1) as u64;
    let total_demand: u64 = demands.iter().map(|(_, demand)| demand).sum();
    // At least half of the pool is split equally. Purely proportional shares leave a light user too
    // little for one purchase, and deny more spends than an equal split (journal/escrow.md).
    let base_weight = (total_demand.max(ledger.definition.escrow) / device_count).max(1);
    let total_weight = total_demand + base_weight * device_count;
    demands
        .into_iter()
        .map(|(device, demand)| (device, scale_amount(pool, demand + base_weight, total_weight)))
        .collect()
}

/// Scales `amount` so that a `total` that exceeds `available` fits into it.
pub(super) fn scale_down(amount: u64, available: u64, total: u64) -> u64 {
    if total <= available { amount } else { scale_amount(amount, available, total) }
}

/// `numerator` is at most `denominator`, which is positive.
fn scale_amount(amount: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(amount) * u128::from(numerator) / u128::from(denominator)) as u64
}
