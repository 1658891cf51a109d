//! Decides whether an action that the gate has answered is sent again.
//!
//! The decision follows from the stored cause and the replica, so a new session repeats no more than the previous one would.

use std::collections::{BTreeMap, hash_map};

use homestate_core::{
    Position,
    contract::{self, Cause, DependencyState, HoldIndex, Reason},
    restore,
};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Result,
    action::{coordinator::Step, entry::Entry, phase::Phase},
    store::rewind::is_reuploading,
};

/// Behind a download of more writes, the gate is asked for the decisions that it may have made meanwhile.
const MAX_AWAITED_WRITES: u64 = 256;

/// A [`contract::GateReply::Full`] of this session.
#[derive(Clone, Copy, Debug)]
pub(super) struct FullAnswer {
    pub position: Position,
    /// The uptime at which its request left.
    pub sent_at_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Repetition {
    /// The request keeps its order among the others.
    Due,
    /// The answer is probably unchanged, so the request follows all others.
    Deferred,
    /// The replica shows that the answer is unchanged.
    Unnecessary,
}

/// The limit at which the gate has not stored an action.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Limit {
    Household,
    /// As `Household`, until the dependencies have ended.
    Dependents,
    /// As `Household`, until the outbox has room.
    Outbox,
    /// As `Household`, until the end of the restore hold.
    Restore,
    Approvals,
    Schedules,
}

/// The state of each dependency by [`Entry::request_id_hash`], so that a poll reads it once for all its dependents.
#[derive(Default)]
struct DependencyCache(FxHashMap<u64, DependencyState>);

impl DependencyCache {
    fn get_state(&mut self, step: &mut Step<'_, '_>, dependent: &Entry) -> Result<DependencyState> {
        let mut state = DependencyState::Succeeded;
        for request_id in &dependent.submission.extension.relations.depends_on {
            state = state.max(match self.0.entry(xxh3_64(request_id.as_bytes())) {
                hash_map::Entry::Occupied(entry) => *entry.get(),
                hash_map::Entry::Vacant(entry) => *entry.insert(contract::get_dependency_state(
                    step.transaction,
                    step.principal.device,
                    std::slice::from_ref(request_id),
                )?),
            });
        }
        Ok(state)
    }
}

/// The state of one poll. It reads the replica only once an answered action needs that.
pub(super) struct RepetitionFilter {
    cursor_position: Position,
    has_long_download: bool,
    /// Each request in flight may take a slot.
    in_flight_count: usize,
    is_restore_held: bool,
    causes: Vec<(Cause, Limit)>,
    index: Option<(HoldIndex, FxHashSet<u64>)>,
    free_counts: BTreeMap<Limit, usize>,
    /// [`contract::find_last_rule_position`] and [`restore::get_restore_position`].
    change_positions: Option<(Position, Option<Position>)>,
    dependencies: DependencyCache,
    /// The uptime at which the first action that stays without a slot is due or expires.
    pub deadline_ms: Option<u64>,
}

impl RepetitionFilter {
    pub fn new(cursor_position: Position, head: Position, in_flight_count: usize, is_restore_held: bool) -> Self {
        let (causes, index, free_counts, change_positions, dependencies, deadline_ms) = Default::default();
        Self {
            cursor_position,
            has_long_download: head.saturating_sub(cursor_position) > MAX_AWAITED_WRITES,
            in_flight_count,
            is_restore_held,
            causes,
            index,
            free_counts,
            change_positions,
            dependencies,
            deadline_ms,
        }
    }

    /// `members` is the action of `leader`, or each action of its group. `answer` is from this session.
    pub fn classify_request<'a>(
        &mut self,
        step: &mut Step<'_, '_>,
        leader: &Entry,
        members: impl Iterator<Item = &'a Entry> + Clone,
        answer: Option<FullAnswer>,
    ) -> Result<Repetition> {
        let cause = match (&leader.progress.phase, answer) {
            (Phase::Sent(cause) | Phase::Cancelling(cause), _)
                if matches!(cause.reason, Reason::EscrowRecall | Reason::Cancelling) =>
            {
                return Ok(Repetition::Due);
            }
            (Phase::Sent(cause), Some(_)) => Some(cause),
            (Phase::Sent(cause), None)
                if leader.progress.phase.is_held_by_gate() && leader.get_send_deadline_ms().is_none() =>
            {
                Some(cause)
            }
            // A cancellation, and the request for the permit of a lost commit, need a slot only during a restore hold.
            (_, Some(_)) => None,
            (_, None) => return Ok(Repetition::Due),
        };
        let now_ms = step.holder.get_latest_cloud_ms(step.now.boot_time).unwrap_or(step.now.wall_ms);
        if self.index.is_none() {
            let index = HoldIndex::load(step.transaction)?;
            let own_ids = index.iter_ids().filter(|id| id.device == step.principal.device);
            let hashes = own_ids.map(|id| xxh3_64(id.request_id.as_bytes())).collect();
            self.index = Some((index, hashes));
        }
        // A restore may have lost the hold that the replica shows.
        let is_restoring = self.is_restore_held || step.holder.is_restored || is_reuploading(step.transaction);
        if let Some((index, _)) = self.index.as_ref().filter(|(_, hashes)| hashes.contains(&leader.request_id_hash))
            && answer.is_none_or(|answer| self.cursor_position > answer.position)
        {
            let mut is_scheduled = false;
            for entry in members {
                is_scheduled |= entry.submission.extension.not_before.is_some_and(|time| now_ms < time.0);
                let (id, state) =
                    (entry.get_action_id(step.principal.device), self.dependencies.get_state(step, entry)?);
                let has_unfinished_dependency = matches!(state, DependencyState::Unfinished | DependencyState::Missing);
                if is_restoring
                    || !entry.progress.phase.is_held_by_gate()
                    || !index.is_waiting_at_gate(step.transaction, &id, now_ms, has_unfinished_dependency)?
                {
                    return Ok(Repetition::Due);
                }
            }
            return Ok(if self.has_long_download && !is_scheduled {
                Repetition::Deferred
            } else {
                Repetition::Unnecessary
            });
        }
        let limit = cause.map_or(Some(Limit::Restore), |cause| self.find_limit(cause));
        // A held record without an index entry may have replaced the cause of the answer.
        let default_limit = if self.is_restore_held { Limit::Restore } else { Limit::Household };
        let Some(limit) = limit.or(answer.map(|_| default_limit)) else {
            // The download has not reached the hold.
            return Ok(if is_restoring { Repetition::Due } else { Repetition::Deferred });
        };
        let repetition = self.check_limit(step, leader, members, limit, answer, now_ms)?;
        if repetition == Repetition::Unnecessary && leader.is_held() {
            // Its dependents then need no read.
            self.dependencies.0.insert(leader.request_id_hash, DependencyState::Missing);
        }
        Ok(repetition)
    }

    fn find_limit(&mut self, cause: &Cause) -> Option<Limit> {
        if self.causes.is_empty() {
            self.causes = vec![
                (contract::build_missing_dependency_cause(), Limit::Dependents),
                (contract::build_full_dependents_cause(), Limit::Dependents),
                (contract::build_full_gate_cause(), Limit::Household),
                (contract::build_full_approvals_cause(), Limit::Approvals),
                (contract::build_full_schedules_cause(), Limit::Schedules),
            ];
        }
        let limit = self.causes.iter().find(|(known, _)| known == cause).map(|(_, limit)| *limit);
        match cause.reason {
            Reason::CloudRestored => Some(Limit::Restore),
            Reason::QueueFull => limit.or(Some(Limit::Outbox)),
            _ => limit,
        }
    }

    /// Classifies a request that the gate has not stored because of `limit`. `now_ms` estimates the gate's time.
    fn check_limit<'a>(
        &mut self,
        step: &mut Step<'_, '_>,
        leader: &Entry,
        members: impl Iterator<Item = &'a Entry> + Clone,
        limit: Limit,
        answer: Option<FullAnswer>,
        now_ms: i64,
    ) -> Result<Repetition> {
        let uptime_ms = step.now.boot_time.uptime_ms;
        let compute_lifetime_ms = |Entry { progress, .. }: &Entry| {
            progress.expiry_ms.saturating_sub(step.now.estimate_age_ms(progress.submitted_at)).saturating_add(1)
        };
        let mut delay_ms = members.clone().map(compute_lifetime_ms).min();
        // A request that has left after the expiry is not repeated for it.
        delay_ms.take_if(|delay_ms| {
            answer.is_some_and(|answer| answer.sent_at_ms >= uptime_ms.saturating_add_signed(*delay_ms))
        });
        if limit == Limit::Schedules {
            let times = members.clone().filter_map(|entry| entry.submission.extension.not_before);
            delay_ms = delay_ms.into_iter().chain(times.map(|time| time.0.saturating_sub(now_ms)).max()).min();
        }
        if delay_ms.is_some_and(|delay_ms| delay_ms <= 0) && limit != Limit::Restore {
            return Ok(Repetition::Due);
        }
        let deadline_ms =
            delay_ms.filter(|delay_ms| *delay_ms > 0).map(|delay_ms| uptime_ms.saturating_add_signed(delay_ms));
        self.deadline_ms = self.deadline_ms.into_iter().chain(deadline_ms).min();
        // Only a later write changes the answer.
        if answer.is_some_and(|answer| self.cursor_position <= answer.position) {
            return Ok(Repetition::Unnecessary);
        }
        let (rule_position, restore_position) = match self.change_positions {
            Some(positions) => positions,
            None => *self.change_positions.insert((
                contract::find_last_rule_position(step.transaction)?,
                restore::get_restore_position(step.transaction)?,
            )),
        };
        // An answer to 0.4.0, or a hold that the download has not reached, has left none.
        let shortage = leader.shortage.as_deref().filter(|shortage| shortage.restore_position == restore_position);
        let slot_count = shortage.map_or_else(|| members.clone().count(), |shortage| shortage.slot_count);
        let mut state = DependencyState::Succeeded;
        for entry in members.filter(|_| limit == Limit::Dependents) {
            state = state.max(self.dependencies.get_state(step, entry)?);
        }
        let is_due = match limit {
            Limit::Dependents if state != DependencyState::Unfinished => state != DependencyState::Missing,
            Limit::Restore if !self.is_restore_held => true,
            Limit::Outbox if self.take_slots(step, Limit::Outbox, 1)? => true,
            Limit::Approvals | Limit::Schedules => self.take_slots(step, limit, slot_count)?,
            _ => self.take_slots(step, Limit::Household, slot_count)?,
        };
        if is_due {
            return Ok(Repetition::Due);
        }
        // The gate checks the rules only once a schedule is due, and after a restore hold.
        let has_rules = !matches!(limit, Limit::Schedules | Limit::Restore);
        let is_unchanged = shortage.is_some_and(|shortage| !has_rules || rule_position <= shortage.position);
        Ok(if is_unchanged { Repetition::Unnecessary } else { Repetition::Deferred })
    }

    fn take_slots(&mut self, step: &mut Step<'_, '_>, limit: Limit, slot_count: usize) -> Result<bool> {
        let free_count = self.load_free_count(step, limit)?;
        Ok(free_count.checked_sub(slot_count).map(|remainder| *free_count = remainder).is_some())
    }

    fn load_free_count(&mut self, step: &mut Step<'_, '_>, limit: Limit) -> Result<&mut usize> {
        Ok(match self.free_counts.entry(limit) {
            std::collections::btree_map::Entry::Occupied(entry) => entry.into_mut(),
            std::collections::btree_map::Entry::Vacant(entry) => {
                let free_count = match limit {
                    Limit::Outbox => contract::count_free_outbox_slots(step.transaction),
                    Limit::Approvals => contract::count_free_approval_slots(step.transaction, &step.principal.member),
                    Limit::Schedules => contract::count_free_schedule_slots(step.transaction, &step.principal.member),
                    Limit::Household | Limit::Dependents | Limit::Restore => {
                        contract::count_free_hold_slots(step.transaction)
                    }
                }?;
                entry.insert(free_count.saturating_sub(self.in_flight_count))
            }
        })
    }
}
