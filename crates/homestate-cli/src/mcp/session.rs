//! What the tools do. The model never sees or passes a read token: the session attaches them.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use homestate_api::*;
use homestate_core::token::ReadToken;
use serde_json::{Value, json};

use super::reads::ReadLog;
use crate::{exec::EffectCommand, target::Target};

/// A larger result would not fit a model's context.
const MAX_RECALLED_ITEMS: usize = 1_000;

pub struct Session {
    reads: ReadLog,
    /// The reads that were attached to each submitted request id. A retry must have the same content.
    attached_reads: HashMap<String, Vec<ReadToken>>,
    effect_command: Option<EffectCommand>,
    is_offline: bool,
}

impl Session {
    pub fn new(effect_command: Option<EffectCommand>, is_offline: bool) -> Self {
        Self { reads: ReadLog::default(), attached_reads: HashMap::new(), effect_command, is_offline }
    }

    pub async fn recall(&mut self, target: &Target, key: Option<String>, prefix: Option<String>) -> Result<Value> {
        match (key, prefix) {
            (Some(key), None) => {
                let item = target.call(Get { key }).await?;
                self.reads.declare_read(item.token.clone());
                Ok(self.present_item(&item))
            }
            (None, Some(prefix)) => {
                let page = target.call(List { prefix, limit: Some(MAX_RECALLED_ITEMS), page: None }).await?;
                self.reads.declare_read(page.token.context("the prefix has too much data; recall a longer prefix")?);
                Ok(self.present_items(&page.items))
            }
            _ => bail!("pass exactly one of key and prefix"),
        }
    }

    pub async fn list_conflicts(&mut self, target: &Target) -> Result<Value> {
        let page = target.call(ListConflicts {}).await?;
        Ok(self.present_items(&page.items[..page.items.len().min(MAX_RECALLED_ITEMS)]))
    }

    /// Writes `value`, or deletes if it is `None`. Only a resolution supersedes a whole conflict.
    pub async fn write_item(
        &mut self,
        target: &Target,
        key: String,
        value: Option<String>,
        is_resolution: bool,
    ) -> Result<Value> {
        let replaces = self.reads.get_item_token(&key);
        if is_resolution {
            ensure!(replaces.is_some(), "recall {key:?} or call list_conflicts first, to see every version");
        } else {
            let is_flagged = replaces.as_ref().is_some_and(|token| token.read.is_flagged);
            ensure!(!is_flagged, "{key:?} is in conflict; call resolve_conflict");
        }
        let replaces = replaces.or_else(|| self.reads.get_prefix_token(&key));
        let write = ItemWrite { key: key.clone(), deleted: value.is_none(), value, replaces, ..ItemWrite::default() };
        let version = target.call(Write { writes: vec![write], request_id: None }).await?.versions[0];
        self.reads.absorb_own_writes(target, &[(key.clone(), version)].into()).await?;
        let conflict = target.call(Get { key: key.clone() }).await?.conflict;
        Ok(json!({ "key": key, "version": version, "conflict": conflict }))
    }

    pub async fn explain_action(&self, target: &Target, action: Action) -> Result<Value> {
        let action = self.attach_reads(action)?;
        self.present_status(target.call(ExplainAction { action }).await?)
    }

    pub async fn submit_action(&mut self, target: &Target, action: Action) -> Result<Value> {
        let stated_count = action.reads.len();
        let action = self.attach_reads(action)?;
        let (request_id, reads) = (action.request_id.clone(), action.reads[stated_count..].to_vec());
        let written_keys: Vec<String> = action.writes.iter().map(|write| write.key.clone()).collect();
        let filter = StreamEffects { request_id: Some(request_id.clone()), kind: None };
        let request = SubmitAction { action, offline: self.is_offline, timeout_s: None };
        let status = target.call_with_handler(request, self.effect_command.clone(), filter).await?;
        self.attached_reads.insert(request_id, reads);
        let own_writes = written_keys.into_iter().zip(status.write_versions.iter().copied()).collect();
        self.reads.absorb_own_writes(target, &own_writes).await?;
        self.present_status(status)
    }

    pub async fn synchronize(&self, target: &Target) -> Result<Value> {
        ensure!(!self.is_offline, "this server was started with --offline");
        let request = Synchronize { peer: None, timeout_s: Some(DEFAULT_ACTION_TIMEOUT_S), allow_incomplete: false };
        Ok(json!(target.call_with_handler(request, self.effect_command.clone(), StreamEffects::default()).await?))
    }

    fn attach_reads(&self, mut action: Action) -> Result<Action> {
        ensure!(!action.accept_conflicts, "accept_conflicts is not available; call resolve_conflict");
        match self.attached_reads.get(&action.request_id) {
            Some(reads) => action.reads.extend(reads.iter().cloned()),
            None => action.reads.extend(self.reads.iter_tokens().cloned()),
        }
        Ok(action)
    }

    /// Adds what the model should do next, and the `recall` calls that this needs.
    pub fn present_status(&self, status: ActionStatus) -> Result<Value> {
        let keys = &status.changed_keys;
        let build_required_read = |name: &String| json!({ if name.ends_with('/') { "prefix" } else { "key" }: name });
        let (recall, next_step) = match (status.state, status.reason) {
            (ActionState::Committed, _) => return Ok(json!(status)),
            (ActionState::Held, _) => {
                (Vec::new(), "The action has not run. Do not submit another one; call get_action_status later.")
            }
            (_, Some(Reason::StaleRead)) => (
                self.reads.find_covering_reads(keys),
                "changed_keys changed after you read them. Make each call in recall, plan again with the new values, \
                 and submit with a new request_id.",
            ),
            (_, Some(Reason::Conflict)) => (
                self.reads.find_covering_reads(keys),
                "An item that you read has concurrent versions. Ask the user which is right, call resolve_conflict, \
                 make each call in recall, and submit with a new request_id.",
            ),
            (_, Some(Reason::MissingRead)) => (
                keys.iter().map(build_required_read).collect(),
                "The policy requires reads that you have not made. Make each call in recall, check the plan against \
                 the results, and submit with a new request_id.",
            ),
            (_, Some(Reason::MissingSpend)) => {
                (Vec::new(), "Add spend, with the most that the action may cost, and submit with a new request_id.")
            }
            _ => (Vec::new(), "The refusal is final and nothing ran. Tell the user the reason."),
        };
        let mut document = serde_json::to_value(status)?;
        (document["recall"], document["next_step"]) = (recall.into(), next_step.into());
        Ok(document)
    }

    fn present_items(&mut self, items: &[Item]) -> Value {
        json!({ "items": items.iter().map(|item| self.present_item(item)).collect::<Vec<_>>() })
    }

    fn present_item(&mut self, item: &Item) -> Value {
        self.reads.record_item(item);
        json!({ "key": item.key, "conflict": item.conflict, "versions": item.versions })
    }
}
