//! What only a leaf's store has: its subscription, and the checks of reads and writes against it.
//!
//! The log has only the keys of the *active* prefixes. The index also has pending writes to other keys, which no read
//! reaches. A larger subscription becomes active with the end of a [`reload`].

pub(super) mod relay;
pub(super) mod reload;
pub(super) mod resave;

use std::collections::BTreeSet;

use homestate_core::{
    self as core, Position,
    leaf::{LeafFilter, LeafMode, LeafRequest, MAX_PREFIX_COUNT, PrefixSet, build_unsubscribed_error},
    limits,
    log::Replica,
    scope::{self, ScopeId, ScopeRecord},
    system::is_system_key,
};
use serde::{Deserialize, Serialize};

use super::{Store, StoreTransaction, quota, replica::rewrite_keyed_index};
use crate::{Error, Result};

/// Only a leaf has this document.
pub(super) const DOCUMENT_NAME: &str = "leaf";

/// What a leaf stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafSubscription {
    /// Prefixes of the default scope. The empty prefix is the whole scope.
    pub prefixes: BTreeSet<String>,
    /// The names of scopes, each of which is stored whole once the leaf has learned of it.
    pub scopes: BTreeSet<String>,
}

impl LeafSubscription {
    /// Subscribes to `prefixes` of the default scope.
    pub fn for_prefixes(prefixes: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { prefixes: prefixes.into_iter().map(Into::into).collect(), scopes: BTreeSet::new() }
    }

    /// Returns the subscription of a join that names `scopes` or `prefixes`, or `None` if it names neither. Without
    /// `prefixes` it has the whole default scope. An empty name is ignored.
    pub fn from_join_options(scopes: Option<Vec<String>>, prefixes: Option<Vec<String>>) -> Option<Self> {
        (scopes.is_some() || prefixes.is_some()).then(|| Self {
            scopes: scopes.into_iter().flatten().filter(|name| !name.is_empty()).collect(),
            ..Self::for_prefixes(prefixes.unwrap_or_else(|| vec![String::new()]))
        })
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let count = self.prefixes.len() + self.scopes.len();
        if count > MAX_PREFIX_COUNT {
            let cause = format!("a leaf subscribes to at most {MAX_PREFIX_COUNT} prefixes and scopes, not {count}");
            return Err(Error::from_invalid_input(cause));
        }
        let is_invalid =
            |name: &&String| name.is_empty() || name.len() > limits::MAX_NAME_BYTES || name.contains(char::is_control);
        if let Some(name) = self.scopes.iter().find(is_invalid) {
            return Err(Error::from_invalid_input(format!("{name:?} is not a valid name of a scope")));
        }
        Ok(self.prefixes.iter().try_for_each(|prefix| limits::validate_prefix(prefix))?)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LeafState {
    subscription: LeafSubscription,
    /// The stored keys of `subscription`.
    requested: PrefixSet,
    /// The part of `requested` that the log is complete for.
    active: PrefixSet,
    /// See [`LeafRequest::revision`].
    revision: u64,
    /// Present if the cloud has lost the log after this position.
    fork: Option<Position>,
    /// The leaf has yet to learn the ids of its scopes. Its first download has only system items, and a reload follows.
    awaits_scope_ids: bool,
}

impl LeafState {
    pub fn new(subscription: &LeafSubscription) -> Result<Self> {
        subscription.validate()?;
        let requested: PrefixSet = subscription.prefixes.iter().cloned().collect();
        let (subscription, awaits_scope_ids) = (subscription.clone(), !subscription.scopes.is_empty());
        Ok(Self { subscription, active: requested.clone(), requested, awaits_scope_ids, ..Self::default() })
    }

    /// Returns `None` unless the store is a leaf.
    pub fn load(transaction: &StoreTransaction<'_>) -> Result<Option<Self>> {
        if !transaction.store.is_leaf {
            return Ok(None);
        }
        let state = transaction.read_document(DOCUMENT_NAME)?;
        state.ok_or_else(|| Error::from_corruption("the leaf's subscription is missing")).map(Some)
    }

    fn save(&self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        // The spare has a copy of the document.
        transaction.may_change_revocations = true;
        transaction.write_document(DOCUMENT_NAME, self)
    }

    pub fn get_mode(&self) -> LeafMode {
        match self.fork {
            Some(_) => LeafMode::Diverged,
            None if self.active != self.requested => LeafMode::Reloading,
            None => LeafMode::Following,
        }
    }

    pub fn build_request(self, transaction: &StoreTransaction<'_>) -> LeafRequest {
        let prefixes = if self.awaits_scope_ids { PrefixSet::default() } else { self.requested.clone() };
        LeafRequest {
            mode: self.get_mode(),
            needs_all_actors: self.fork.is_some() || transaction.state.is_repairing,
            revision: self.revision,
            filter: LeafFilter { device: transaction.store.get_principal().device, prefixes },
        }
    }

    /// Reports whether the log is complete for the key or the prefix `name`. A read that declares rights names no item.
    pub fn holds(&self, name: &str) -> bool {
        is_system_key(name) || name.starts_with(core::delegation::READ_PREFIX) || self.active.covers(name)
    }

    /// Returns the prefixes under `prefix` that the log is complete for.
    pub fn list_held_prefixes(&self, prefix: &str) -> Vec<String> {
        self.active.intersect(&PrefixSet::from_iter([prefix.to_owned()])).iter().map(str::to_owned).collect()
    }

    pub fn check_name(&self, transaction: &mut StoreTransaction<'_>, name: &str) -> core::Result<()> {
        if self.holds(name) {
            return Ok(());
        }
        let scope = ScopeId::from_key(name).map(|id| scope::get_scope(transaction, id)).transpose()?.flatten();
        let subject = scope.map_or_else(|| format!("{name:?}"), |record| format!("scope {:?}", record.name));
        Err(build_unsubscribed_error(&subject, self.requested.covers(name), &self.subscription.prefixes))
    }

    /// Call it after a download, which may have brought the record of a subscribed scope.
    pub fn resolve_scopes(transaction: &mut StoreTransaction<'_>) -> Result<()> {
        let state =
            Self::load(transaction)?.filter(|state| state.awaits_scope_ids || !state.subscription.scopes.is_empty());
        let Some(mut state) = state else { return Ok(()) };
        if std::mem::take(&mut state.awaits_scope_ids) {
            (state.requested, state.active) = Default::default();
        } else if resolve_prefixes(transaction, &state.subscription)? == state.requested {
            return Ok(());
        }
        let subscription = state.subscription.clone();
        state.set_subscription(transaction, subscription)
    }

    /// Begins [`LeafMode::Diverged`]. The store shows its former log until the reload ends.
    pub fn record_divergence(mut self, transaction: &mut StoreTransaction<'_>, fork: Position) -> Result<()> {
        transaction.discard_staged()?;
        transaction.state.acknowledged = Default::default();
        (self.fork, self.revision) = (Some(self.fork.map_or(fork, |known| known.min(fork))), self.revision + 1);
        self.save(transaction)
    }

    /// Drops the log's keys that `subscription` lacks, and requests those that it adds.
    fn set_subscription(
        mut self,
        transaction: &mut StoreTransaction<'_>,
        subscription: LeafSubscription,
    ) -> Result<()> {
        subscription.validate()?;
        let requested = resolve_prefixes(transaction, &subscription)?;
        if requested != self.requested {
            transaction.discard_staged()?;
            let active = self.active.intersect(&requested);
            let dropped = std::mem::replace(&mut self.active, active);
            (self.requested, self.revision) = (requested, self.revision + 1);
            if dropped != self.active {
                crate::action::contested::record_unsubscription(transaction)?;
                transaction.flush_index()?;
                resave::record_dropped_writes(transaction, &self)?;
                let used_bytes = quota::count_used_bytes(transaction)?;
                rewrite_keyed_index(transaction, |key, row| {
                    row.entries.retain(|entry| entry.get_position().is_none() || self.holds(key))
                })?;
                quota::record_household_usage(transaction, used_bytes)?;
                transaction.state.request_erasure();
            }
        }
        self.subscription = subscription;
        self.save(transaction)
    }
}

/// Returns the stored prefixes of `subscription`, without the scopes that are unknown or whose audience lacks the leaf.
fn resolve_prefixes(transaction: &mut StoreTransaction<'_>, subscription: &LeafSubscription) -> Result<PrefixSet> {
    let mut records = scope::list_scopes(transaction)?;
    let principal = transaction.store.get_principal();
    records.retain(|record| subscription.scopes.contains(&record.name) && record.includes_principal(principal));
    Ok(records.iter().map(|record| record.id.build_prefix()).chain(subscription.prefixes.iter().cloned()).collect())
}

impl Store {
    /// Reports whether the store holds only a subscription. That is fixed when it is created.
    pub fn is_leaf(&self) -> bool {
        self.is_leaf
    }

    /// Returns `None` unless the store is a leaf. It includes what takes effect at the next sync.
    pub fn get_leaf_subscription(&self) -> Result<Option<LeafSubscription>> {
        self.read(|transaction| Ok(LeafState::load(transaction)?.map(|state| state.subscription)))
    }

    /// Adds `prefix` of the default scope to a leaf's subscription. Its keys are readable after the next sync.
    pub fn subscribe_prefix(&self, prefix: &str) -> Result<()> {
        self.change_subscription(|subscription| {
            subscription.prefixes.insert(prefix.to_owned());
            Ok(())
        })
    }

    /// Removes `prefix` from a leaf's subscription, and its items from the store. Unsent writes are still uploaded.
    pub fn unsubscribe_prefix(&self, prefix: &str) -> Result<()> {
        limits::validate_prefix(prefix)?;
        self.change_subscription(|LeafSubscription { prefixes, .. }| {
            prefixes.retain(|subscribed| !subscribed.starts_with(prefix));
            match prefixes.iter().find(|subscribed| prefix.starts_with(subscribed.as_str())) {
                Some(parent) => Err(Error::from_invalid_input(format!(
                    "prefix {prefix:?} is a part of the subscribed prefix {parent:?}; unsubscribe from that one"
                ))),
                None => Ok(()),
            }
        })
    }

    /// Adds the scope `name` to a leaf's subscription. It is readable after the next sync at which it exists.
    pub fn subscribe_scope(&self, name: &str) -> Result<()> {
        let is_excluded = |record: &ScopeRecord| record.name == name && !record.includes_principal(&self.principal);
        if self.list_scopes()?.iter().any(is_excluded) {
            let member = &self.principal.member;
            let cause = format!("member {member:?} is not in the audience of scope {name:?}");
            return Err(core::Error::PermissionDenied(cause).into());
        }
        self.change_subscription(|subscription| {
            subscription.scopes.insert(name.to_owned());
            Ok(())
        })
    }

    /// As [`Self::unsubscribe_prefix`], for the scope `name`.
    pub fn unsubscribe_scope(&self, name: &str) -> Result<()> {
        let is_known = self.list_scopes()?.iter().any(|record| record.name == name);
        self.change_subscription(|subscription| match subscription.scopes.remove(name) || is_known {
            true => Ok(()),
            false => Err(core::Error::NotFound(format!("scope {name:?}")).into()),
        })
    }

    fn change_subscription(&self, change: impl FnOnce(&mut LeafSubscription) -> Result<()>) -> Result<()> {
        self.write(|transaction| {
            let state = LeafState::load(transaction)?.ok_or_else(|| {
                Error::from_invalid_input("this device stores everything; only a leaf has a subscription")
            })?;
            super::integrity::completion::check_complete(transaction)?;
            let mut subscription = state.subscription.clone();
            change(&mut subscription)?;
            transaction.run_mutation(|transaction| state.set_subscription(transaction, subscription))
        })
    }

    /// Returns the request of a leaf that is about to be rebuilt. If its subscription is unreadable or its report is due, no
    /// revision matches, so that the session ends after the rebuild.
    pub(crate) fn build_rebuild_request(&self) -> Option<LeafRequest> {
        let request = self.read(|transaction| Ok(transaction.get_leaf_request()?));
        let fallback = || self.is_leaf.then(|| LeafRequest { revision: u64::MAX, ..LeafRequest::default() });
        let request = request.ok().flatten().filter(|request| request.mode != LeafMode::Diverged);
        Some(LeafRequest { needs_all_actors: true, ..request.or_else(fallback)? })
    }
}
