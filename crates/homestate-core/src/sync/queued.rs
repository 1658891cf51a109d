//! A message that a session sends once the writes that precede it are delivered.

use crate::{
    Knowledge, Result, Version,
    knowledge::VersionVector,
    log::Replica,
    model::{self, POLICY_KEY, StoredPolicy},
    request::Request,
    system::{self, SystemKey},
    token::{SelectorSet, has_seen},
    wire::Message,
};

/// Keeps continuous writes under an action's reads from delaying it for ever. The first put already makes it stale.
const MAX_EXTENSION_COUNT: u32 = 8;

#[derive(Debug)]
pub(super) struct Queued {
    pub message: Message,
    /// Taken, at the latest, when the message reaches the front of the queue.
    preceding_writes: Option<VersionVector>,
    /// How often later writes were added to `preceding_writes`.
    extension_count: u32,
    /// Present if the submission may overtake writes: the pending ones within its contract, as of the last scan.
    overtaking_limit: Option<VersionVector>,
}

impl Queued {
    pub fn new(message: Message) -> Self {
        Self { message, preceding_writes: None, extension_count: 0, overtaking_limit: None }
    }

    pub fn replace_message(&mut self, message: Message) {
        (self.message, self.overtaking_limit) = (message, None);
    }

    pub fn allow_overtaking(&mut self) {
        self.overtaking_limit = Some(VersionVector::default());
    }

    pub fn may_overtake(&self) -> bool {
        self.overtaking_limit.is_some()
    }

    /// Returns whether the submission can leave after the `delivered` writes, and if so marks it as overtaking.
    pub fn prepare_overtaking(
        &mut self,
        replica: &mut (impl Replica + ?Sized),
        delivered: &VersionVector,
    ) -> Result<bool> {
        let Some(limit) = &mut self.overtaking_limit else { return Ok(false) };
        let Knowledge { cursor, unpositioned } = replica.get_knowledge()?;
        limit.retain(|version| unpositioned.contains(version));
        // The scan reads every pending write, so it is repeated only when its last result no longer holds the action back.
        if delivered.contains_all(limit) {
            limit.extend(list_writes_under_reads(replica, &self.message)?);
            limit.extend(list_writes_ahead_of_spend(replica, &self.message)?);
        }
        let (
            true,
            Message::Request { request: Request::Contract(model::Request::Submit { submission, attempt, .. }), .. },
        ) = (delivered.contains_all(limit), &mut self.message)
        else {
            return Ok(false);
        };
        // For a `fresh_from` the gate would open a wait, and return the submission without it.
        let stored = system::read_value(replica, POLICY_KEY, StoredPolicy::merge)?;
        let terms = stored.as_ref().and_then(|stored| stored.policy.get_kind(&submission.kind));
        let mut can_overtake =
            submission.fresh_from.is_empty() && terms.is_none_or(|terms| terms.fresh_from.is_empty());
        // The scan says nothing about a write that the reader had seen and this replica lacks.
        for (knowledge, _) in &submission.reads.groups {
            can_overtake = can_overtake && has_seen(replica, knowledge)?;
        }
        if can_overtake {
            attempt.overtaking_cursor = Some(cursor);
        } else {
            self.overtaking_limit = None;
        }
        Ok(can_overtake)
    }

    pub fn get_request_id(&self) -> Option<u64> {
        if let Message::Request { id, .. } = self.message { Some(id) } else { None }
    }

    /// Sets the writes that must leave first, unless the message has them, before it reaches the front of the queue.
    pub fn init_preceding_writes(&mut self, pending: &VersionVector) {
        self.preceding_writes.get_or_insert_with(|| pending.clone());
    }

    pub fn has_preceding_writes(&self) -> bool {
        self.preceding_writes.is_some()
    }

    /// Returns the writes that must leave first. A submission also follows the later ones that change its reads or its grant.
    pub fn update_preceding_writes(
        &mut self,
        replica: &mut (impl Replica + ?Sized),
        delivered: &VersionVector,
    ) -> Result<&VersionVector> {
        let pending = replica.get_knowledge()?.unpositioned;
        let writes = self.preceding_writes.get_or_insert_with(|| pending.clone());
        // Another device has delivered the writes of an actor that has no pending one.
        writes.retain(|version| pending.contains(version));
        if self.extension_count < MAX_EXTENSION_COUNT
            && delivered.contains_all(writes)
            && !delivered.contains_all(&pending)
        {
            writes.extend(list_writes_under_reads(replica, &self.message)?);
            self.extension_count += u32::from(!delivered.contains_all(writes));
        }
        Ok(writes)
    }
}

/// If `message` is a submission, returns the pending writes of its reads and its grant.
fn list_writes_under_reads(replica: &mut (impl Replica + ?Sized), message: &Message) -> Result<Vec<Version>> {
    let mut versions = Vec::new();
    if let Message::Request {
        request: Request::Contract(model::Request::Submit { submission, followers, .. }), ..
    } = message
    {
        let submissions = followers.iter().chain([&**submission]);
        let stored = system::read_value(replica, POLICY_KEY, StoredPolicy::merge)?;
        let grants = submissions
            .clone()
            .filter_map(|submission| stored.as_ref()?.policy.get_kind(&submission.kind)?.grant.as_deref());
        let reads = submissions.flat_map(|submission| submission.reads.iter());
        let (mut selectors, head) = (SelectorSet::for_reads(reads), replica.get_head()?.position);
        selectors.keys.extend(grants.map(str::as_bytes));
        replica.scan_changes(head, &selectors, &mut |_, version, _| versions.push(version))?;
    }
    Ok(versions)
}

/// If `message` submits a spend, returns the pending system writes. A report, a counter or a record may each change what
/// the budget has left, so only the kinds that accompany ordinary writes are exempt.
fn list_writes_ahead_of_spend(replica: &mut (impl Replica + ?Sized), message: &Message) -> Result<Vec<Version>> {
    use SystemKey::{Acknowledged, Delegation, NewerRead, Overwrites, Receipt, SyncTime, SyncedPosition};
    let mut versions = Vec::new();
    if let Some((Request::Contract(model::Request::Submit { submission, .. }), _)) = message.get_request()
        && submission.spend.is_some()
    {
        let (selectors, head) = (SelectorSet::for_prefixes(["\0"]), replica.get_head()?.position);
        replica.scan_changes(head, &selectors, &mut |key, version, _| {
            let is_exempt = matches!(
                SystemKey::find(key),
                Some(Acknowledged | Delegation | NewerRead | Overwrites | Receipt | SyncTime | SyncedPosition)
            );
            versions.extend((!is_exempt).then_some(version));
        })?;
    }
    Ok(versions)
}
