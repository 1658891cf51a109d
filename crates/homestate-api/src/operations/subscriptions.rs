//! A leaf's subscription.

use std::collections::BTreeSet;

use homestate::{LeafSubscription, Store};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::{Error, LocalBackend, Result, local::ExecuteOnDevice};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SubscriptionInfo {
    /// If false, the device stores everything, and both lists are empty.
    pub leaf: bool,
    /// They include those that take effect at the next sync.
    pub scopes: BTreeSet<String>,
    /// Of the default scope. The empty prefix is the whole scope.
    pub prefixes: BTreeSet<String>,
}

fn read_subscription(store: &Store) -> Result<SubscriptionInfo> {
    let LeafSubscription { prefixes, scopes } = store.get_leaf_subscription()?.unwrap_or_default();
    Ok(SubscriptionInfo { leaf: store.is_leaf(), scopes, prefixes })
}

fn build_choice_error() -> Error {
    Error::invalid_input("pass exactly one of name and prefix")
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowSubscription {}

impl ExecuteOnDevice for ShowSubscription {
    async fn execute(self, backend: &LocalBackend) -> Result<SubscriptionInfo> {
        block_in_place(|| read_subscription(backend.get_device()))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Subscribe {
    /// A scope's name.
    pub name: Option<String>,
    /// A prefix of the default scope, in place of `name`.
    pub prefix: Option<String>,
}

impl ExecuteOnDevice for Subscribe {
    async fn execute(self, backend: &LocalBackend) -> Result<SubscriptionInfo> {
        let store = backend.get_device();
        block_in_place(|| {
            match (self.name, self.prefix) {
                (Some(name), None) => store.subscribe_scope(&name)?,
                (None, Some(prefix)) => store.subscribe_prefix(&prefix)?,
                _ => return Err(build_choice_error()),
            }
            read_subscription(store)
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Unsubscribe {
    /// A scope's name.
    pub name: Option<String>,
    /// A prefix of the default scope, in place of `name`. It also ends the subscriptions under it.
    pub prefix: Option<String>,
}

impl ExecuteOnDevice for Unsubscribe {
    async fn execute(self, backend: &LocalBackend) -> Result<SubscriptionInfo> {
        let store = backend.get_device();
        block_in_place(|| {
            match (self.name, self.prefix) {
                (Some(name), None) => store.unsubscribe_scope(&name)?,
                (None, Some(prefix)) => store.unsubscribe_prefix(&prefix)?,
                _ => return Err(build_choice_error()),
            }
            read_subscription(store)
        })
    }
}
