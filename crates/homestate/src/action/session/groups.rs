//! One held action of a group sends the others with it. The log delivers their decisions, all in one transaction.

use std::collections::BTreeMap;

use homestate_core::{contract::Request, request};

use super::{ActionSession, requests::build_sent_submission};
use crate::{
    Result,
    action::{coordinator::Step, entry::Entry, phase::Phase},
};

/// The held groups that can be sent now, each by the request id of the action that leads its request.
pub(super) struct SendableGroups(BTreeMap<String, SendableGroup>);

struct SendableGroup {
    /// The indexes of the other entries.
    followers: Vec<usize>,
    /// Of all its entries.
    byte_count: usize,
    /// It is sent only to be refused, and an expired action leads the request.
    is_expired: bool,
}

impl SendableGroups {
    pub fn collect(step: &Step<'_, '_>, entries: &[Entry]) -> Self {
        let mut groups = BTreeMap::<&str, Vec<usize>>::new();
        for (index, entry) in entries.iter().enumerate() {
            entry.get_held_group_id().into_iter().for_each(|group_id| groups.entry(group_id).or_default().push(index));
        }
        let build_group = |indexes: Vec<usize>| {
            let members = || indexes.iter().map(|&index| &entries[index]);
            let can_send = members().all(|entry| step.can_execute(&entry.submission))
                || members().any(|entry| entry.submission.expects_long_hold());
            let has_expired =
                |entry: &Entry| step.now.get_minimum_age_ms(entry.progress.submitted_at) > entry.progress.expiry_ms;
            let leader = if can_send { 0 } else { members().position(has_expired)? };
            // The cancellation refuses the group, unless it has committed.
            let is_due = !members().any(|entry| entry.progress.phase.is_cancelling())
                && !members().any(|entry| entry.is_inherited_by(step.process.holder));
            let byte_count = members().map(|entry| entry.encoded_bytes).sum();
            let followers = [&indexes[..leader], &indexes[leader + 1..]].concat();
            let group = SendableGroup { followers, byte_count, is_expired: !can_send };
            is_due.then(|| (entries[indexes[leader]].submission.request_id.clone(), group))
        };
        Self(groups.into_values().filter_map(build_group).collect())
    }

    /// Returns the size of the request of the group that `request_id` leads.
    pub fn get_request_bytes(&self, request_id: &str) -> Option<usize> {
        self.0.get(request_id).map(|group| group.byte_count)
    }

    /// Returns the indexes of the entries that the request of `request_id` carries too.
    pub fn get_followers(&self, request_id: &str) -> &[usize] {
        self.0.get(request_id).map_or(&[], |group| &group.followers)
    }
}

impl ActionSession {
    /// Completes `request` if it submits the leading action of one of `groups`. Returns whether that has released a share.
    pub(super) fn add_followers(
        &mut self,
        step: &mut Step<'_, '_>,
        entries: &mut [Entry],
        groups: &SendableGroups,
        request: &mut request::Request,
    ) -> Result<bool> {
        let request::Request::Contract(Request::Submit { submission, followers, attempt }) = request else {
            return Ok(false);
        };
        let Some(group) = groups.0.get(&submission.request_id) else { return Ok(false) };
        attempt.is_expired = group.is_expired;
        let mut has_released = false;
        for &index in &group.followers {
            let entry = &mut entries[index];
            entry.update_default_executor(step.transaction)?;
            if let Phase::Unsent(_) = entry.progress.phase {
                self.first_sent.extend(self.connection_token.is_none().then(|| entry.submission.request_id.clone()));
                has_released |= step.request_release(&entry.submission)?;
            }
            step.holder.record_related_commit(step.transaction, &entry.submission.request_id)?;
            if entry.record_send(step.transaction, step.process.nonce)? {
                step.holder.record_send(step.transaction, &entry.submission)?;
            }
            attempt.is_first_session &= entry.record_session(&self.identity);
            followers.push(build_sent_submission(&entry.submission));
        }
        Ok(has_released)
    }
}
