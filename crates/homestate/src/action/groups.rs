//! Submitting a group. Each of its actions has its own entry, and the session sends them in [one request](super::session).

use std::{sync::Arc, time::Duration};

use homestate_core::contract::{self, Action, ActionGroup, ActionState, Cause, GroupStatus, Reason};
use tokio::time::{Instant, timeout};

use super::{
    coordinator::Coordinator,
    online::{CONNECT_TIMEOUT, FRESH_FROM_TIMEOUT, query_actions},
    operations::{find_entry, read_status},
    progress::{advance_entries, set_hold_cause},
    submission::SEND_TIMEOUT,
};
use crate::{Caller, Device, Result, Store, network::run_blocking};

impl Store {
    /// Holds the actions of `group` for the gate, which commits all of them or none. Submitting the same group again returns
    /// its status.
    pub fn submit_group(&self, group: ActionGroup) -> Result<GroupStatus> {
        self.submit_group_as(None, group)
    }

    /// As [`Self::submit_group`], with the `caller` of [`Self::submit_action_as`].
    pub fn submit_group_as(&self, caller: Option<Arc<Caller>>, group: ActionGroup) -> Result<GroupStatus> {
        let (group_id, actions) = (group.group_id.clone(), self.encode_group(group)?.into_actions());
        self.decode_group(group_id, actions.map_err(Into::into).and_then(|actions| self.save_group(caller, &actions)))
    }

    fn save_group(&self, caller: Option<Arc<Caller>>, actions: &[Action]) -> Result<GroupStatus> {
        let statuses = self.actions.lock().run_step(self, |step, entries| {
            caller.into_iter().for_each(|caller| step.transaction.set_caller(caller));
            // A retry may have brought the handler that an earlier submission lacked.
            if find_entry(entries, &actions[0].request_id).is_some() {
                advance_entries(step, entries)?;
            }
            let device = step.principal.device;
            let submissions = actions.iter().map(|action| action.prepare(step.transaction, device));
            let submissions = submissions.collect::<Result<Vec<_>, _>>()?;
            contract::validate_group_size(submissions.iter())?;
            submissions[0].get_group().into_iter().try_for_each(|group| group.record_id(step.transaction, device))?;
            let needs = contract::get_policy(step.transaction)?.list_approval_needs(&Vec::from_iter(&submissions));
            let submit = |(action, needs_approval): (&Action, bool)| {
                let status = self.submit_in_step(step, entries, action, None, SEND_TIMEOUT)?;
                let entry = find_entry(entries, &action.request_id).map(|index| &mut entries[index]);
                match entry.filter(|entry| entry.is_held() && !entry.submission.extension.expects_approval) {
                    Some(entry) if needs_approval => {
                        entry.expect_approval(step.transaction)?;
                        if status.reason != Some(Reason::Scheduled) {
                            set_hold_cause(step, entry, Cause::new(Reason::NeedsApproval, contract::UNSENT_DETAIL))?;
                        }
                        entry.get_status(step.transaction)
                    }
                    _ => Ok(status),
                }
            };
            actions.iter().zip(needs).map(submit).collect()
        })?;
        Ok(GroupStatus::new(get_group_id(actions), statuses))
    }

    fn read_group_status(&self, actions: &[Action]) -> Result<GroupStatus> {
        let statuses = self.actions.lock().run_query(self, |step, entries| {
            actions.iter().map(|action| read_status(step, entries, &action.request_id)).collect()
        })?;
        Ok(GroupStatus::new(get_group_id(actions), statuses))
    }
}

fn get_group_id(actions: &[Action]) -> String {
    actions[0].group.as_ref().map(|group| group.group_id.clone()).unwrap_or_default()
}

impl Device {
    /// As [`Self::run_action`], for a group. It waits for the effects that this process runs, one after another.
    pub async fn run_group(&self, group: ActionGroup, time_limit: Duration) -> Result<GroupStatus> {
        self.run_group_as(None, group, time_limit).await
    }

    /// As [`Self::run_group`], with the `caller` of [`Store::submit_action_as`].
    pub async fn run_group_as(
        &self,
        caller: Option<Arc<Caller>>,
        group: ActionGroup,
        time_limit: Duration,
    ) -> Result<GroupStatus> {
        let group_id = group.group_id.clone();
        let group = query_actions(&self.context, |store| store.encode_group(group)).await?;
        self.decode_group(group_id, self.run_stored_group(caller, group, time_limit).await)
    }

    async fn run_stored_group(
        &self,
        caller: Option<Arc<Caller>>,
        group: ActionGroup,
        time_limit: Duration,
    ) -> Result<GroupStatus> {
        let (started_at, actions) = (Instant::now(), Arc::<[Action]>::from(group.into_actions()?));
        let get_remaining_time = || time_limit.saturating_sub(started_at.elapsed());
        let (device, saved) = (self.clone(), actions.clone());
        let mut status = run_blocking(move || device.save_group(caller, &saved)).await?;
        let has_reason =
            |status: &GroupStatus, reason| status.actions.iter().any(|action| action.reason == Some(reason));
        if status.state == ActionState::Refused
            || (has_reason(&status, Reason::NoHandler) && !has_reason(&status, Reason::NeedsApproval))
        {
            return Ok(status);
        }
        let _connection = self.hold_connection();
        let mut is_synced = self.sync_group(get_remaining_time()).await;
        status = self.read_group(&actions).await?;
        if is_synced && has_reason(&status, Reason::FreshFrom) {
            let decision = self.wait_for_decision(&actions[0].request_id);
            if timeout(get_remaining_time().min(FRESH_FROM_TIMEOUT), decision).await.is_ok() {
                is_synced = self.sync_group(get_remaining_time()).await;
            }
        }
        // Each sync uploads an outcome, and so lets the next effect claim its permit.
        for _ in 0..=actions.len() {
            let (waiting, running) = (actions.clone(), actions.clone());
            let awaits_capacity = move |coordinator: &Coordinator| {
                waiting.iter().any(|action| coordinator.get_capacity_wait(&action.request_id) == Some(true))
            };
            let is_running = move |coordinator: &Coordinator| {
                running.iter().any(|action| coordinator.running.contains_key(&action.request_id))
            };
            let was_deferred = awaits_capacity.clone();
            let was_deferred = query_actions(&self.context, move |store| was_deferred(&store.actions.lock())).await;
            let has_got_capacity = was_deferred && timeout(time_limit, self.wait_while(awaits_capacity)).await.is_ok();
            if !(self.wait_while(is_running).await || has_got_capacity) || !is_synced {
                break;
            }
            is_synced = self.sync_group(time_limit.min(CONNECT_TIMEOUT)).await;
        }
        self.read_group(&actions).await
    }

    /// A failed sync leaves the group or its next effect waiting, which its status reports.
    async fn sync_group(&self, time_limit: Duration) -> bool {
        let result = self.sync_without_effects(time_limit).await;
        result.inspect_err(|error| tracing::warn!(%error, "the sync for a group did not finish")).is_ok()
    }

    async fn read_group(&self, actions: &Arc<[Action]>) -> Result<GroupStatus> {
        let actions = actions.clone();
        self.context.spawn_blocking(move |context| context.store.read_group_status(&actions)).await
    }
}
