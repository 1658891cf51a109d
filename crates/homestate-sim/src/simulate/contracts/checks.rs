//! Compares each decision and each start of a webhook with the terms that held at that moment.

use anyhow::{Result, ensure};
use homestate::{
    DeviceId, Role,
    action::{Action, ActionId, Reason},
};
use homestate_core::{
    contract::{self, ActionRecord},
    token::{Selector, SelectorSet},
    view::ItemView as _,
};

use super::{Scenario, world::build_member};

const DEFAULT_EXPIRY_S: u64 = 7 * 24 * 3600;

pub struct TrackedAction {
    pub id: ActionId,
    pub action: Action,
    expires_at_ms: i64,
    /// It was cancelled before a request had left with it.
    pub is_cancelled_unsent: bool,
    is_checked: bool,
    pub is_committed: bool,
}

impl TrackedAction {
    pub fn new(action: Action, device: DeviceId, now_ms: i64) -> Self {
        let start_ms = action.not_before.map_or(now_ms, |time| time.0);
        let expires_at_ms = start_ms + 1000 * action.expires_in_s.unwrap_or(DEFAULT_EXPIRY_S) as i64;
        let id = ActionId::new(&action.request_id, device);
        Self { id, action, expires_at_ms, is_cancelled_unsent: false, is_checked: false, is_committed: false }
    }
}

impl Scenario {
    /// Call it after each step that may decide an action, before the policy or a role changes again.
    pub(super) fn check_decisions(&mut self) -> Result<()> {
        self.world.run_rounds()?;
        for index in 0..self.actions.len() {
            if !self.actions[index].is_checked
                && let Some(record) = contract::get_record(&mut self.world.log, &self.actions[index].id)?
            {
                self.check_decision(index, &record)?;
                (self.actions[index].is_checked, self.actions[index].is_committed) =
                    (true, record.get_commit().is_some());
            }
        }
        Ok(())
    }

    fn check_decision(&mut self, index: usize, record: &ActionRecord) -> Result<()> {
        let is_stale = self.has_unseen_write(index, record)?;
        let id = self.actions[index].id.clone();
        let (is_allowed, tracked, status) = (self.is_allowed(&id)?, &self.actions[index], record.get_status(&id));
        let is_expired = record.decided_at_ms > Some(tracked.expires_at_ms);
        let violation = match status.reason {
            _ if record.get_commit().is_some() => [
                (is_stale, "committed on a stale read"),
                (is_expired, "committed after its expiry"),
                (tracked.is_cancelled_unsent, "committed although it was cancelled before it left"),
                (!is_allowed, "committed against the policy"),
            ]
            .into_iter()
            .find_map(|(is_violated, description)| is_violated.then_some(description)),
            Some(Reason::StaleRead) => (!is_stale).then_some("was refused for a current read"),
            Some(Reason::Expired) => (!is_expired).then_some("was refused before its expiry"),
            Some(Reason::Policy) => is_allowed.then_some("was refused although the policy allows it"),
            Some(Reason::Cancelled | Reason::GroupFailed) => None,
            _ => Some("was refused for an unexpected reason"),
        };
        ensure!(violation.is_none(), "an action {}: {status:?}", violation.unwrap_or_default());
        let has_dependencies = !tracked.action.depends_on.is_empty() && !tracked.action.reads.is_empty();
        let result = status.reason.map_or("committed".to_owned(), |reason| reason.to_string());
        self.count_event(&format!("checked.{}{result}", if has_dependencies { "dependent." } else { "" }));
        Ok(())
    }

    pub(super) fn check_attempt(&mut self, id: &ActionId, is_started: bool) -> Result<()> {
        let is_allowed = self.is_allowed(id)?;
        let may_start = is_allowed && self.world.now_ms <= self.find_action(id)?.expires_at_ms;
        ensure!(is_started == may_start, "the webhook {id:?} has is_started {is_started} and is_allowed {is_allowed}");
        self.count_event(if is_allowed { "checked.allowed_webhook" } else { "checked.forbidden_webhook" });
        Ok(())
    }

    fn is_allowed(&mut self, id: &ActionId) -> Result<bool> {
        let terms = contract::get_kind_policy(&mut self.world.log, "book")?.unwrap_or_default();
        let role = if id.device == build_member(self.member_role).device { self.member_role } else { Role::Owner };
        let amount = self.find_action(id)?.action.spend.as_ref().map_or(0, |spend| spend.amount);
        Ok(terms.roles.is_none_or(|roles| roles.contains(&role))
            && terms.max_amount.is_none_or(|limit| amount <= limit))
    }

    /// Reports whether a write other than a dependency's lies between a read of the action and its decision.
    fn has_unseen_write(&mut self, index: usize, record: &ActionRecord) -> Result<bool> {
        let (TrackedAction { id, action, .. }, log) = (&self.actions[index], &mut self.world.complete_log);
        let (mut exempt, mut is_stale) = (Vec::new(), false);
        for request_id in &action.depends_on {
            let dependency = contract::get_record(log, &ActionId::new(request_id, id.device))?;
            exempt.extend(
                dependency.iter().filter_map(ActionRecord::get_commit).flat_map(|commit| commit.get_write_versions()),
            );
        }
        for token in &action.reads {
            assert!(
                !matches!(token.read.selector, Selector::Key { is_absent: true, .. }),
                "the world creates every key"
            );
            let (position, selectors) = (token.point.knowledge.cursor.position, SelectorSet::for_reads([&token.read]));
            log.scan_changes(position, &selectors, &mut |_, version, position| {
                is_stale |= position <= Some(record.position) && !exempt.contains(&version);
            })?;
        }
        Ok(is_stale)
    }
}
