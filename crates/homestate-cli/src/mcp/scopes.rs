//! The scopes that the model may use, and the stored forms of the keys that it has named in them.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use homestate_api::{
    ActionAudit, ActionList, ActionStatus, ErrorCode, Get, Item, ListActions, ListScopes, Losses, ScopeList,
    SubscriptionInfo,
};
use homestate_core::scope::ScopeId;
use serde_json::{Value, json};

use crate::target::Target;

const DEFAULT_LISTED_ACTIONS: usize = 20;
const MAX_LISTED_ACTIONS: usize = 100;
/// Half of a page of items.
const MAX_AUDITED_VALUE_BYTES: usize = 24_000;

/// The named scopes of `--scopes`. `None` allows every scope that the device can read.
#[derive(Clone, Default)]
pub struct ScopeLimit(pub Option<Vec<String>>);

impl ScopeLimit {
    pub fn allows(&self, scope: Option<&str>) -> bool {
        self.0.as_ref().zip(scope).is_none_or(|(names, scope)| names.iter().any(|name| name == scope))
    }

    pub fn check_scope(&self, scope: &Option<String>) -> Result<()> {
        let name = scope.as_deref().unwrap_or_default();
        ensure!(self.allows(scope.as_deref()), "scope {name:?} is not among the --scopes of this server");
        Ok(())
    }

    /// Removes the `changed_keys` of other scopes, which an action of another caller may have read.
    pub fn check_status(&self, mut status: ActionStatus) -> Result<ActionStatus> {
        ensure!(self.allows(status.scope.as_deref()), "the action is outside the --scopes of this server");
        status.changes.retain(|change| self.allows(change.scope.as_deref()));
        let allowed_keys = status.iter_changed_keys().filter(|(scope, _)| self.allows(*scope));
        let allowed_keys = allowed_keys.map(|(scope, key)| (scope.map(str::to_owned), key.to_owned())).collect();
        Ok(status.with_changed_keys(allowed_keys))
    }

    /// As [`Self::check_status`], also for the reads. It drops the values beyond [`MAX_AUDITED_VALUE_BYTES`].
    pub fn check_audit(&self, mut audit: ActionAudit) -> Result<ActionAudit> {
        audit.omitted_read_count += audit.reads.extract_if(.., |read| !self.allows(read.scope.as_deref())).count();
        let mut byte_count = 0;
        for read in &mut audit.reads {
            read.items.retain(|item| {
                byte_count += item.key.len() + item.value.as_ref().map_or(0, |value| value.len());
                read.has_all_items &= byte_count <= MAX_AUDITED_VALUE_BYTES;
                byte_count <= MAX_AUDITED_VALUE_BYTES
            });
        }
        Ok(ActionAudit { status: self.check_status(audit.status)?, ..audit })
    }

    /// A cursor has a request id, so no page ends with an action of another scope.
    pub async fn list_actions(&self, target: &Target, query: ListActions) -> Result<ActionList> {
        self.check_scope(&query.scope.clone().filter(|name| !name.is_empty()))?;
        let limit = query.limit.unwrap_or(DEFAULT_LISTED_ACTIONS).clamp(1, MAX_LISTED_ACTIONS);
        let (mut actions, mut page) = (Vec::new(), query.page.clone());
        loop {
            let list = target.call(ListActions { limit: None, page, ..query.clone() }).await?;
            actions.extend(list.actions.into_iter().filter_map(|status| self.check_status(status).ok()));
            page = list.next_page;
            if page.is_none() || actions.len() > limit {
                let next_page = (actions.len() > limit).then(|| actions[limit - 1].format_next_page());
                actions.truncate(limit);
                return Ok(ActionList { actions, next_page });
            }
        }
    }

    /// Removes the keys of other scopes, and the quoted names in `records`, which show no scope.
    pub fn filter_losses(&self, losses: &mut Losses) {
        for write in losses.writes.iter_mut().filter(|write| !self.allows(write.scope.as_deref())) {
            (write.key, write.scope) = (None, None);
        }
        for record in losses.records.iter_mut().filter(|_| self.0.is_some()) {
            record.truncate(record.find(" \"").unwrap_or(record.len()));
        }
    }

    pub fn filter_subscription(&self, mut info: SubscriptionInfo) -> SubscriptionInfo {
        info.scopes.retain(|name| self.allows(Some(name)));
        info
    }

    pub async fn list_scopes(&self, target: &Target) -> Result<ScopeList> {
        let mut list = target.call(ListScopes {}).await?;
        list.scopes.retain(|scope| scope.readable && self.allows(Some(&scope.name)));
        Ok(list)
    }
}

/// A key or a prefix as the model names it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ScopedName {
    pub scope: Option<String>,
    pub text: String,
}

impl ScopedName {
    /// Returns the arguments of the `recall` call that reads it.
    pub fn build_recall(&self, is_prefix: bool) -> Value {
        let mut arguments = json!({ if is_prefix { "prefix" } else { "key" }: self.text });
        self.scope.iter().for_each(|scope| arguments["scope"] = json!(scope));
        arguments
    }
}

/// Tokens have stored names, which are unique across scopes. One of the default scope is its own stored form.
#[derive(Default)]
pub struct NameTable {
    names: HashMap<String, ScopedName>,
    stored_names: HashMap<ScopedName, String>,
    /// Those of `names`.
    scopes: HashMap<ScopeId, String>,
}

impl NameTable {
    pub fn insert(&mut self, name: ScopedName, stored: &str) {
        if let Some(scope) = &name.scope {
            self.scopes.extend(ScopeId::from_key(stored).map(|id| (id, scope.clone())));
            self.names.insert(stored.to_owned(), name.clone());
            self.stored_names.insert(name, stored.to_owned());
        }
    }

    /// Returns the stored form of `key`, and remembers it.
    pub async fn encode_key(&mut self, target: &Target, scope: &Option<String>, key: &str) -> Result<String> {
        let name = ScopedName { scope: scope.clone(), text: key.to_owned() };
        if scope.is_none() {
            homestate_core::limits::validate_key(key)?;
        } else if !self.stored_names.contains_key(&name) {
            let item = target.call(Get { key: key.to_owned(), scope: scope.clone() }).await?;
            self.insert(name, item.token.read.get_name());
        }
        Ok(self.get_stored_key(scope, key))
    }

    /// `key` has gone through [`Self::encode_key`].
    pub fn get_stored_key(&self, scope: &Option<String>, key: &str) -> String {
        let name = ScopedName { scope: scope.clone(), text: key.to_owned() };
        self.stored_names.get(&name).cloned().unwrap_or(name.text)
    }

    pub fn get_name(&self, stored: &str) -> ScopedName {
        self.names.get(stored).cloned().unwrap_or_else(|| ScopedName { scope: None, text: stored.to_owned() })
    }

    /// Forgets the scopes that have been deleted, and returns their ids and names. A name may have a new scope.
    pub async fn remove_deleted_scopes(&mut self, target: &Target) -> Result<HashMap<ScopeId, String>> {
        let mut deleted_scopes = HashMap::new();
        for (id, name) in &self.scopes {
            let is_deleted = match target.call(Get { key: "k".to_owned(), scope: Some(name.clone()) }).await {
                Ok(item) => ScopeId::from_key(item.token.read.get_name()) != Some(*id),
                Err(error) => matches!(error.code, ErrorCode::NotFound | ErrorCode::PermissionDenied),
            };
            deleted_scopes.extend(is_deleted.then(|| (*id, name.clone())));
        }
        if !deleted_scopes.is_empty() {
            let is_kept = |stored: &str| ScopeId::from_key(stored).is_none_or(|id| !deleted_scopes.contains_key(&id));
            self.names.retain(|stored, _| is_kept(stored));
            self.stored_names.retain(|_, stored| is_kept(stored));
            self.scopes.retain(|id, _| !deleted_scopes.contains_key(id));
        }
        Ok(deleted_scopes)
    }

    pub async fn get_item(&self, target: &Target, stored_key: &str) -> Result<Item> {
        let ScopedName { scope, text } = self.get_name(stored_key);
        Ok(target.call(Get { key: text, scope }).await?)
    }
}
