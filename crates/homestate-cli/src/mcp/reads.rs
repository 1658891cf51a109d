//! The record of what the model has read in this session.
//!
//! A read is never dropped. It is replaced only when the model has all of a later read that covers it,
//! or when everything that changed under it is what the model itself wrote. The reads of a deleted scope end once the
//! model has been told.

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use anyhow::{Result, bail};
use homestate_api::{
    Action, ActionState, ActionStatus, Changes, ErrorCode, GetActionStatus, Item, MAX_PAGE_ITEMS, Outcome, encode_value,
};
use homestate_core::{
    Knowledge, Version,
    contract::ActionWrite,
    delegation::Delegation,
    scope::ScopeId,
    token::{Coverage, Read, ReadPoint, ReadToken, Selector, is_under_prefix},
};
use serde_json::Value;

use super::{
    delivery::{Delivery, DeliveryState},
    scopes::{NameTable, ScopedName},
};
use crate::target::Target;

/// Each costs a request in every write and action. The `writes_on_success` of an older action make the model's reads stale.
const MAX_UNREPORTED_ACTIONS: usize = 32;

/// The key and the version of a write of the model.
pub type OwnWrite = (String, Version);
/// A read's name, and whether the name is a prefix.
pub type ReadId = (String, bool);

/// Its keys and prefixes are in their stored form.
#[derive(Default)]
pub struct ReadLog {
    pub names: NameTable,
    declared: BTreeMap<ReadId, ReadToken>,
    /// The reads that actions have declared, each with the numbers of the snapshots that have it, oldest first.
    snapshots: BTreeMap<ReadId, Vec<(Range<u64>, ReadToken)>>,
    snapshot_count: u64,
    /// The latest read of each key, by any tool. A write supersedes exactly that.
    item_tokens: HashMap<String, ReadToken>,
    /// By request id, the keys of the model's actions whose writes may still appear.
    expected_writes: HashMap<String, Vec<String>>,
    /// The request ids and the `writes_on_success` of the model's actions that may still succeed, oldest first.
    success_writes: VecDeque<(String, Vec<ActionWrite>)>,
    /// The prefixes that the model has erased, each with the reads that were declared then.
    erasures: Vec<(ScopedName, Vec<ReadToken>)>,
    /// The model's writes that a page which is not recorded yet may lack, oldest first.
    recent_writes: Vec<OwnWrite>,
    /// The writes to absorb again, because that failed or an older page has replaced their tokens.
    replayed_writes: Vec<OwnWrite>,
    /// The deleted scopes that had a declared read, each with the responses that have named it.
    deleted_scopes: Vec<(String, Vec<Arc<Delivery>>)>,
}

impl ReadLog {
    /// Declares a read in every later action.
    pub fn declare_read(&mut self, token: ReadToken) {
        self.declared.insert(build_read_id(&token), token);
    }

    /// Declares a read whose pages have yet to be returned, unless an earlier one of its key or prefix is declared.
    pub fn begin_read(&mut self, token: ReadToken) {
        self.declared.entry(build_read_id(&token)).or_insert(token);
    }

    pub fn list_item_tokens(&self, prefix: &str) -> HashMap<String, ReadToken> {
        let covered = self.item_tokens.iter().filter(|(key, _)| is_under_prefix(key.as_bytes(), prefix));
        covered.map(|(key, token)| (key.clone(), token.clone())).collect()
    }

    /// Drops the reads that a finished read of `prefix` replaces. It did not show the items of `absent_tokens`, which
    /// are from its start.
    pub fn drop_covered_reads(&mut self, prefix: &str, absent_tokens: &HashMap<String, ReadToken>) {
        self.declared.retain(|(name, _), _| !is_under_prefix(name.as_bytes(), prefix));
        self.item_tokens.retain(|key, token| absent_tokens.get(key) != Some(token));
    }

    /// Drops the reads and the expected writes of deleted scopes, which no recall can renew.
    pub async fn remove_deleted_scopes(&mut self, target: &Target) -> Result<()> {
        for (id, name) in self.names.remove_deleted_scopes(target).await? {
            let (is_kept, declared_count) = (|stored: &str| ScopeId::from_key(stored) != Some(id), self.declared.len());
            self.declared.retain(|(stored, _), _| is_kept(stored));
            self.deleted_scopes.extend((self.declared.len() < declared_count).then_some((name, Vec::new())));
            self.item_tokens.retain(|key, _| is_kept(key));
            self.expected_writes.retain(|_, keys| keys.iter().all(|key| is_kept(key)));
            self.replayed_writes.retain(|(key, _)| is_kept(key));
        }
        Ok(())
    }

    /// Fails if [`Self::remove_deleted_scopes`] has dropped a declared read, on which the model may have planned, unless the
    /// model had that error when it made the call of `delivery`.
    pub fn check_deleted_scopes(&mut self, delivery: &Arc<Delivery>) -> Result<()> {
        let is_delivered = |error: &Arc<Delivery>| error.get_state(delivery) == DeliveryState::Written;
        self.deleted_scopes.retain(|(_, errors)| !errors.iter().any(is_delivered));
        self.deleted_scopes.iter_mut().for_each(|(_, errors)| errors.push(delivery.clone()));
        match Vec::from_iter(self.deleted_scopes.iter().map(|(name, _)| name)) {
            names if names.is_empty() => Ok(()),
            names => bail!(
                "the scopes {names:?} were deleted after you recalled them, so nothing was submitted; plan again without \
                 what they had, and repeat the call"
            ),
        }
    }

    pub fn get_recent_write_count(&self) -> usize {
        self.recent_writes.len()
    }

    /// Requires that no read is in progress.
    pub fn clear_recent_writes(&mut self) {
        self.recent_writes.clear();
    }

    /// Makes [`Self::absorb_action_writes`] repeat the recent writes from `start_index` on that one of `ids` covers.
    pub fn replay_writes(&mut self, start_index: usize, ids: &[ReadId]) {
        let writes = self.recent_writes[start_index..].iter();
        self.replayed_writes.extend(writes.filter(|(key, _)| ids.iter().any(|id| covers_key(id, key))).cloned());
    }

    /// Notes that the model knows `item`.
    pub fn record_item_token(&mut self, token: ReadToken) {
        let key = token.read.get_name().to_owned();
        if let Some(declared) = self.declared.get_mut(&(key.clone(), false)) {
            *declared = token.clone();
        }
        self.item_tokens.insert(key, token);
    }

    pub fn get_item_token(&self, key: &str) -> Option<ReadToken> {
        self.item_tokens.get(key).cloned()
    }

    /// Returns the read that a write of `key` supersedes. It may be unfinished.
    pub fn find_token(&self, key: &str) -> Option<ReadToken> {
        let get_declared = || self.declared.get(&(key.to_owned(), false)).cloned();
        let precedes_erasure = |token: &ReadToken| {
            self.erasures
                .iter()
                .any(|(prefix, reads)| reads.contains(token) && is_under(&self.names.get_name(key), prefix))
        };
        let declared =
            [get_declared(), self.get_prefix_token(key)].into_iter().flatten().find(|token| !precedes_erasure(token));
        self.get_item_token(key).or(declared)
    }

    /// Makes the model's next write under `prefix` a first one. Its declared reads stay, and are stale.
    pub fn record_erasure(&mut self, prefix: ScopedName) {
        self.item_tokens.retain(|key, _| !is_under(&self.names.get_name(key), &prefix));
        self.erasures.retain(|(_, reads)| self.declared.values().any(|token| reads.contains(token)));
        self.erasures.push((prefix, self.declared.values().cloned().collect()));
    }

    /// Reports whether the model has seen the versions of `key`, or that it is absent.
    pub fn has_seen(&self, key: &str) -> bool {
        self.item_tokens.contains_key(key) || self.is_declared(key)
    }

    /// Reports whether an unfinished action of the model writes `key`.
    pub fn is_write_expected(&self, key: &str) -> bool {
        self.expected_writes.values().flatten().any(|expected| expected == key)
    }

    /// Returns the read of the longest prefix of `key`. If the model has no item token, it saw `key` absent.
    fn get_prefix_token(&self, key: &str) -> Option<ReadToken> {
        let covering = self.declared.iter().rfind(|(id, _)| id.1 && covers_key(id, key));
        covering.map(|(_, token)| token.clone())
    }

    /// An unfinished read does not count, because it says nothing about what the model has seen of `key`.
    fn is_declared(&self, key: &str) -> bool {
        self.declared.iter().any(|(id, token)| covers_key(id, key) && token.read.coverage == Coverage::AllItems)
    }

    /// Saves the declared reads, and returns the number with which [`Self::iter_snapshot`] finds them.
    pub fn save_snapshot(&mut self) -> u64 {
        let number = self.snapshot_count;
        self.snapshot_count += 1;
        // Only the server declares the model's rights.
        for (id, token) in self.declared.iter().filter(|(_, token)| !Delegation::is_declaration(&token.read)) {
            let tokens = self.snapshots.entry(id.clone()).or_default();
            match tokens.last_mut().filter(|(numbers, last)| numbers.end == number && last == token) {
                Some((numbers, _)) => numbers.end += 1,
                None => tokens.push((number..number + 1, token.clone())),
            }
        }
        number
    }

    pub fn iter_snapshot(&self, number: u64) -> impl Iterator<Item = &ReadToken> {
        self.snapshots.values().filter_map(move |tokens| {
            let (numbers, token) = tokens.get(tokens.partition_point(|(numbers, _)| numbers.end <= number))?;
            numbers.contains(&number).then_some(token)
        })
    }

    /// Returns the model's last sight of each key that `action` would overwrite and no declared read covers. It omits
    /// a sight that an unfinished action of the model would make stale, unless that sight is of a conflict.
    pub fn list_undeclared_tokens(&self, action: &Action) -> Vec<ReadToken> {
        let known_keys = self.iter_written_keys(action).filter_map(|key| self.item_tokens.get_key_value(&key));
        let expected_keys: HashSet<&String> = self.expected_writes.values().flatten().collect();
        let undeclared = known_keys
            .filter(|(key, token)| !self.is_declared(key) && (token.read.is_flagged || !expected_keys.contains(key)))
            .map(|(_, token)| token);
        undeclared.cloned().collect()
    }

    /// Iterates over the stored keys of [`Action::iter_writes`].
    pub fn iter_written_keys(&self, action: &Action) -> impl Iterator<Item = String> {
        action.iter_writes().map(|write| self.names.get_stored_key(&action.scope, &write.key))
    }

    /// Returns the arguments of the `recall` calls that renew the reads which cover the changed keys of `status`.
    pub fn find_covering_reads(&self, status: &ActionStatus) -> Vec<Value> {
        let (mut recalls, mut undeclared) = (Vec::new(), Vec::from_iter(status.iter_changed_keys()));
        for ((stored, is_prefix), token) in &self.declared {
            let name = self.names.get_name(stored);
            let id = (name.text.clone(), *is_prefix);
            let is_covered =
                |(scope, key): (Option<&str>, &str)| scope == name.scope.as_deref() && covers_key(&id, key);
            if status.iter_changed_keys().any(is_covered) {
                recalls.push(name.build_recall(*is_prefix));
                undeclared.retain(|changed| token.read.coverage != Coverage::AllItems || !is_covered(*changed));
            }
        }
        let build_recall = |(scope, key): (Option<&str>, &str)| {
            ScopedName { scope: scope.map(str::to_owned), text: key.to_owned() }.build_recall(false)
        };
        recalls.into_iter().chain(undeclared.into_iter().map(build_recall)).collect()
    }

    /// Notes that the submitted action writes `keys` when it commits, for [`Self::absorb_action_writes`].
    pub fn expect_action_writes(&mut self, status: &ActionStatus, keys: Vec<String>) {
        if !keys.is_empty() {
            self.expected_writes.insert(status.request_id.clone(), keys);
        }
    }

    /// As [`Self::expect_action_writes`], for its `writes_on_success`, whose keys are in their stored form.
    pub fn expect_success_writes(&mut self, status: &ActionStatus, writes: Vec<ActionWrite>) {
        if !writes.is_empty() && self.success_writes.iter().all(|(request_id, _)| *request_id != status.request_id) {
            self.success_writes.push_back((status.request_id.clone(), writes));
            self.success_writes.drain(..self.success_writes.len().saturating_sub(MAX_UNREPORTED_ACTIONS));
        }
    }

    /// Returns the applied `writes_on_success`, and the request ids that need no further check. A status does not name their
    /// versions, so they are the submitter's versions that have the model's value.
    async fn find_success_writes(&self, target: &Target) -> Result<(Vec<OwnWrite>, Vec<String>)> {
        let (mut own_writes, mut finished_ids) = (Vec::new(), Vec::new());
        for (request_id, writes) in &self.success_writes {
            let status = match target.call(GetActionStatus { request_id: request_id.clone() }).await {
                Err(error) if error.code == ErrorCode::NotFound => continue,
                result => result?,
            };
            let earlier_count = own_writes.len();
            for ActionWrite { key, value } in writes.iter().filter(|_| status.outcome == Some(Outcome::Succeeded)) {
                let item = self.names.get_item(target, key).await?;
                let own_version = match value.as_deref().map(encode_value) {
                    None => get_versions(&item.token).first().copied().filter(|_| item.versions.is_empty()),
                    Some((text, base64)) => {
                        let mut versions = item.versions.iter().filter(|version| version.device == status.device);
                        versions
                            .find(|version| version.value == text && version.value_base64 == base64)
                            .map(|own| own.version)
                    }
                };
                own_writes.extend(own_version.map(|version| (key.clone(), version)));
            }
            if own_writes.len() > earlier_count || status.state == ActionState::Refused {
                finished_ids.push(request_id.clone());
            }
        }
        Ok((own_writes, finished_ids))
    }

    /// As [`Self::absorb_own_writes`], for the writes of the model's actions that have appeared since the last call,
    /// and for those of [`Self::replay_writes`].
    pub async fn absorb_action_writes(&mut self, target: &Target) -> Result<()> {
        let (mut writes, mut finished_ids) = (Vec::new(), Vec::new());
        for (request_id, keys) in &self.expected_writes {
            let status = match target.call(GetActionStatus { request_id: request_id.clone() }).await {
                // A restore or a repair of the store has lost the action. A sync may bring it back.
                Err(error) if error.code == ErrorCode::NotFound => continue,
                result => result?,
            };
            let is_finished = match (status.state, status.decided_at_ms) {
                (ActionState::Held, _) => false,
                // The gate's decision arrives ahead of the writes.
                (ActionState::Committed, Some(_)) => {
                    let point = self.names.get_item(target, &keys[0]).await?.token.point;
                    Some(point.knowledge.cursor.position) > status.decided_at_position
                }
                _ => true,
            };
            if is_finished {
                writes.extend(keys.iter().cloned().zip(status.write_versions));
                finished_ids.push(request_id.clone());
            }
        }
        let (success_writes, settled_ids) = self.find_success_writes(target).await?;
        writes.extend(success_writes);
        self.renew_reads(target, &[&self.replayed_writes[..], &writes].concat()).await?;
        self.replayed_writes.clear();
        self.recent_writes.extend(writes);
        self.success_writes.retain(|(request_id, _)| !settled_ids.contains(request_id));
        finished_ids.iter().for_each(|request_id| _ = self.expected_writes.remove(request_id));
        Ok(())
    }

    /// Renews the reads that only `writes` made stale. They are saved, so a failure only postpones that.
    pub async fn absorb_own_writes(&mut self, target: &Target, writes: &[OwnWrite]) {
        self.recent_writes.extend_from_slice(writes);
        if self.renew_reads(target, writes).await.is_err() {
            self.replayed_writes.extend_from_slice(writes);
        }
    }

    async fn renew_reads(&mut self, target: &Target, writes: &[OwnWrite]) -> Result<()> {
        let own_versions: HashSet<Version> = writes.iter().map(|(_, version)| *version).collect();
        let is_own = |item: &Item| {
            !item.conflict && get_versions(&item.token).iter().any(|version| own_versions.contains(version))
        };
        for (key, version) in writes {
            let item = self.names.get_item(target, key).await?;
            if is_own(&item) {
                self.record_item_token(item.token);
            } else {
                let read = self.get_item_token(key).or_else(|| self.get_prefix_token(key));
                // Without a read, the model has seen no write but its own.
                let empty_point = ReadPoint { origin: item.token.point.origin, ..Knowledge::default().into() };
                let mut token = read.unwrap_or_else(|| ReadToken::for_prefix(key, false, empty_point));
                // The model's next write supersedes this version and those that it has seen, but no other.
                let mut versions = get_versions(&item.token).to_vec();
                versions.retain(|live| live == version || get_versions(&token).contains(live));
                let is_flagged = token.read.is_flagged && versions.len() > 1;
                let selector = Selector::Key { key: key.clone(), versions: versions.into(), is_absent: false };
                token.read = Read { selector, is_flagged, coverage: Coverage::AllItems };
                self.item_tokens.insert(key.clone(), token);
            }
        }
        for ((prefix, is_prefix), token) in &mut self.declared {
            if !is_prefix || !writes.iter().any(|(key, _)| is_under_prefix(key.as_bytes(), prefix)) {
                continue;
            }
            // The list comes first, so that the changes cover everything that its token covers.
            let ScopedName { scope, text: prefix } = self.names.get_name(prefix);
            let renewed = target.read_prefix_token(scope.as_deref(), &prefix).await?;
            let request = Changes { prefix, scope, after: Some(token.to_string()), limit: Some(MAX_PAGE_ITEMS) };
            let changes = target.call(request).await?;
            if let Some(renewed) = renewed
                && !changes.reset
                && !changes.has_more
                && changes.items.iter().all(is_own)
            {
                *token = renewed.with_coverage(token.read.coverage);
            }
        }
        Ok(())
    }
}

fn is_under(key: &ScopedName, prefix: &ScopedName) -> bool {
    key.scope == prefix.scope && key.text.starts_with(&prefix.text)
}

fn covers_key((name, is_prefix): &ReadId, key: &str) -> bool {
    key == name || (*is_prefix && is_under_prefix(key.as_bytes(), name))
}

pub fn build_read_id(token: &ReadToken) -> ReadId {
    (token.read.get_name().to_owned(), matches!(token.read.selector, Selector::Prefix(_)))
}

/// Returns the versions that the read of a key saw. A prefix token names none.
fn get_versions(token: &ReadToken) -> &[Version] {
    match &token.read.selector {
        Selector::Key { versions, .. } => versions,
        Selector::Prefix(_) => &[],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_share_their_unchanged_reads_and_keep_the_replaced_ones() {
        let (mut log, build_token) =
            (ReadLog::default(), |prefix, is_flagged| ReadToken::for_prefix(prefix, is_flagged, Knowledge::default()));
        let mut expected = Vec::new();
        ["rule/seat/", "trip/"].into_iter().for_each(|prefix| log.declare_read(build_token(prefix, false)));
        for number in 0..100 {
            match number {
                20 => log.declare_read(build_token("trip/", true)),
                40 => log.drop_covered_reads("rule/", &HashMap::new()),
                60 => log.declare_read(build_token("rule/seat/", false)),
                _ => {}
            }
            expected.push((log.save_snapshot(), Vec::from_iter(log.declared.values().cloned())));
        }
        expected.iter().for_each(|(number, tokens)| assert!(log.iter_snapshot(*number).eq(tokens), "{number}"));
        assert_eq!(log.snapshots.values().map(Vec::len).sum::<usize>(), 4);
    }
}
