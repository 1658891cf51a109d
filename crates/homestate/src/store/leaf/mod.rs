//! What only a leaf's store has: its subscription, and the checks of reads and writes against it.
//!
//! The log has only the keys of the *active* prefixes. The index also has pending writes to other keys, which no read
//! reaches. A larger subscription becomes active with the end of a [`reload`].

pub(super) mod old_actions;
pub(super) mod relay;
pub(super) mod reload;
pub(super) mod resave;

use std::collections::BTreeSet;

use homestate_core::{
    self as core, Position,
    leaf::{LeafFilter, LeafMode, LeafRequest, MAX_PREFIX_COUNT, PrefixSet, build_unsubscribed_error},
    limits,
    log::Replica,
    system::is_system_key,
};
use serde::{Deserialize, Serialize};

use super::{Store, StoreTransaction, replica::rewrite_keyed_index};
use crate::{Error, Result};

/// Only a leaf has this document.
pub(super) const DOCUMENT_NAME: &str = "leaf";

/// What a leaf stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafSubscription {
    /// Prefixes of the default scope. The empty prefix is the whole scope.
    pub prefixes: BTreeSet<String>,
}

impl LeafSubscription {
    /// Subscribes to `prefixes` of the default scope.
    pub fn for_prefixes(prefixes: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { prefixes: prefixes.into_iter().map(Into::into).collect() }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        if self.prefixes.len() > MAX_PREFIX_COUNT {
            let count = self.prefixes.len();
            return Err(Error::from_invalid_input(format!(
                "a leaf has at most {MAX_PREFIX_COUNT} prefixes, not {count}"
            )));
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
}

impl LeafState {
    pub fn new(subscription: &LeafSubscription) -> Result<Self> {
        subscription.validate()?;
        let requested: PrefixSet = subscription.prefixes.iter().cloned().collect();
        Ok(Self { subscription: subscription.clone(), active: requested.clone(), requested, ..Self::default() })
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
        LeafRequest {
            mode: self.get_mode(),
            needs_all_actors: self.fork.is_some() || transaction.state.is_repairing,
            revision: self.revision,
            filter: LeafFilter { device: transaction.store.get_principal().device, prefixes: self.requested },
        }
    }

    /// Reports whether the log is complete for the key or the prefix `name`.
    pub fn holds(&self, name: &str) -> bool {
        is_system_key(name) || self.active.covers(name)
    }

    pub fn check_name(&self, name: &str) -> core::Result<()> {
        if self.holds(name) { Ok(()) } else { Err(build_unsubscribed_error(name, self.requested.covers(name))) }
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
        let requested: PrefixSet = subscription.prefixes.iter().cloned().collect();
        if requested != self.requested {
            transaction.discard_staged()?;
            let active = self.active.intersect(&requested);
            let dropped = std::mem::replace(&mut self.active, active);
            (self.requested, self.revision) = (requested, self.revision + 1);
            if dropped != self.active {
                crate::action::contested::record_unsubscription(transaction)?;
                rewrite_keyed_index(transaction, |key, row| {
                    row.entries.retain(|entry| entry.get_position().is_none() || self.holds(key))
                })?;
                // The next maintenance removes the values from the files.
                transaction.state.erased_at_ms = i64::MIN;
            }
        }
        self.subscription = subscription;
        self.save(transaction)
    }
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

    /// Returns the request of a leaf that is about to be rebuilt. If its subscription is unreadable, no revision matches,
    /// so that the session ends after the rebuild.
    pub(crate) fn build_rebuild_request(&self) -> Option<LeafRequest> {
        let request = self.read(|transaction| Ok(transaction.get_leaf_request()?));
        let fallback = || self.is_leaf.then(|| LeafRequest { revision: u64::MAX, ..LeafRequest::default() });
        Some(LeafRequest { needs_all_actors: true, ..request.unwrap_or_else(|_| fallback())? })
    }
}
