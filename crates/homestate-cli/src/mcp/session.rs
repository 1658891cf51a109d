//! What the tools do. The model never sees or passes a read token: the session attaches them.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use homestate_api::*;
use homestate_core::{
    contract::{ActionWrite, Executor},
    delegation::Delegation,
    limits::MAX_READS_PER_ACTION,
    token::{Coverage, ReadToken},
};
use serde::Serialize;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

use super::{
    delivery::{Delivery, DeliveryState},
    pages::{PageRecord, PagedRead},
    queue::{CallQueue, Preempted},
    reads::ReadLog,
    rights::{UnreadItem, WriteRights, require_addition},
    scopes::{ScopeLimit, ScopedName},
};
use crate::{
    contention::is_contention,
    exec::EffectCommand,
    target::{Target, build_action_filter},
};

const MAX_UNFINISHED_READS: usize = 16;
const ACTION_REMEDY: &str = "recall it, and submit the action again";

pub struct Session {
    /// Identifies the writes of this session in the store.
    pub name: String,
    /// That of the current tool call, like `delivery`.
    cancellation: CancellationToken,
    delivery: Arc<Delivery>,
    pub queue: CallQueue,
    pub reads: ReadLog,
    /// The returned pages that are not in `reads` yet, oldest first.
    pending_pages: Vec<(Arc<Delivery>, PageRecord)>,
    /// By submitted request id. A retry must have the same content.
    attachments: HashMap<String, Attachment>,
    hasher: RandomState,
    /// By `next_page`, oldest first.
    unfinished_reads: VecDeque<(String, PagedRead)>,
    pub rights: WriteRights,
    pub scopes: ScopeLimit,
    effect_command: Option<EffectCommand>,
    is_offline: bool,
}

/// What a write may supersede.
#[derive(Clone, Copy, PartialEq)]
pub enum WriteMode {
    /// The version that the model has seen.
    Replace,
    /// That, or the current one if the model has not read the key.
    Overwrite,
    /// The versions of a conflict that the model has seen.
    Resolve,
}

impl WriteMode {
    pub fn from_overwrite(overwrite: bool) -> Self {
        if overwrite { Self::Overwrite } else { Self::Replace }
    }
}

/// What the server adds to an action of the model.
#[derive(Clone)]
struct Attachment {
    /// Of the action as the model stated it.
    action_hash: u64,
    /// Of the declared reads, which the actions share. See [`ReadLog::save_snapshot`].
    snapshot_number: u64,
    /// The other reads.
    reads: Vec<ReadToken>,
    /// Replaces [`Executor::Default`].
    default_executor: Executor,
    /// The server's own reads of the written keys that it has checked. The writes supersede only what those saw.
    checked_reads: Vec<ReadToken>,
    /// The submission ended with an error, so the store may lack the action.
    is_unconfirmed: bool,
}

/// What the session keeps of an action while its submission runs.
struct SubmittedAction {
    request_id: String,
    written_keys: Vec<String>,
    /// With stored keys.
    success_writes: Vec<ActionWrite>,
    attachment: Attachment,
}

impl SubmittedAction {
    fn new(action: &Action, attachment: Attachment, reads: &ReadLog) -> Self {
        let mut keys = reads.iter_written_keys(action);
        let written_keys = keys.by_ref().take(action.writes.len()).collect();
        let success_writes = keys
            .zip(&action.writes_on_success)
            .map(|(key, write)| ActionWrite { key, value: write.value.clone() })
            .collect();
        Self { request_id: action.request_id.clone(), written_keys, success_writes, attachment }
    }
}

#[derive(Serialize)]
pub struct PresentedGroup {
    group_id: String,
    state: ActionState,
    actions: Vec<PresentedStatus>,
}

/// An action's status, with what the model should do next and the `recall` calls that this needs.
#[derive(Serialize)]
pub struct PresentedStatus {
    #[serde(flatten)]
    status: ActionStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    recall: Option<Vec<Value>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_step: Option<&'static str>,
}

impl Session {
    pub fn new(
        rights: WriteRights,
        scopes: ScopeLimit,
        effect_command: Option<EffectCommand>,
        is_offline: bool,
    ) -> Self {
        let (cancellation, delivery, queue, reads, pending_pages, attachments, hasher, unfinished_reads) =
            Default::default();
        Self {
            name: format!("{:032x}", rand::random::<u128>()),
            cancellation,
            delivery,
            queue,
            reads,
            pending_pages,
            attachments,
            hasher,
            unfinished_reads,
            rights,
            scopes,
            effect_command,
            is_offline,
        }
    }

    /// Records the pages that the client had when it made the call of `delivery`.
    pub fn begin_call(&mut self, cancellation: CancellationToken, delivery: Arc<Delivery>) {
        for (page_delivery, record) in std::mem::take(&mut self.pending_pages) {
            match page_delivery.get_state(&delivery) {
                DeliveryState::Pending => self.pending_pages.push((page_delivery, record)),
                state => record.add_to_log(&mut self.reads, state == DeliveryState::Written),
            }
        }
        if self.pending_pages.is_empty() && self.unfinished_reads.is_empty() {
            self.reads.clear_recent_writes();
        }
        (self.cancellation, self.delivery) = (cancellation, delivery);
    }

    pub async fn recall(
        &mut self,
        target: &Target,
        scope: Option<String>,
        key: Option<String>,
        prefix: Option<String>,
    ) -> Result<Value> {
        self.scopes.check_scope(&scope)?;
        let read = match (key, prefix) {
            (Some(text), None) => PagedRead::start_key(target, &mut self.reads, ScopedName { scope, text }).await?,
            (None, Some(text)) => PagedRead::start_prefix(target, &mut self.reads, ScopedName { scope, text }).await?,
            _ => bail!("pass exactly one of key and prefix"),
        };
        self.present_first_page(target, read).await
    }

    pub async fn list_conflicts(&mut self, target: &Target, scope: Option<String>) -> Result<Value> {
        self.scopes.check_scope(&scope)?;
        self.present_first_page(target, PagedRead::start_conflicts(target, scope).await?).await
    }

    pub async fn search_items(&mut self, target: &Target, request: Search) -> Result<Value> {
        self.scopes.check_scope(&request.scope)?;
        let read = PagedRead::start_search(target, &mut self.reads, request).await?;
        self.present_first_page(target, read).await
    }

    pub async fn continue_read(&mut self, target: &Target, page: &str) -> Result<Value> {
        let index = self.unfinished_reads.iter().position(|(next_page, _)| next_page == page);
        let index = index
            .with_context(|| format!("page {page:?} is unknown or was already returned; start again without page"))?;
        self.unfinished_reads[index].1.fetch_page(target).await?;
        self.check_delivery()?;
        let (_, read) = self.unfinished_reads.remove(index).expect("found above");
        Ok(self.present_page(read))
    }

    async fn present_first_page(&mut self, target: &Target, mut read: PagedRead) -> Result<Value> {
        read.write_count = self.reads.get_recent_write_count();
        read.fetch_page(target).await?;
        self.check_delivery()?;
        Ok(self.present_page(read))
    }

    /// Fails if the model would make its next call without the page that is returned now.
    fn check_delivery(&self) -> Result<()> {
        // The client discards the result of a cancelled call.
        ensure!(!self.cancellation.is_cancelled(), "the request was cancelled");
        ensure!(self.queue.has_only_reads(), Preempted);
        Ok(())
    }

    fn present_page(&mut self, mut read: PagedRead) -> Value {
        let (mut document, record) = read.take_page();
        self.pending_pages.push((self.delivery.clone(), record));
        // The remaining pages of an earlier read would show older values than this one declares.
        self.unfinished_reads.retain(|(_, earlier)| read.id.is_none() || earlier.id != read.id);
        if !read.is_finished() {
            let next_page = format!("{:08x}", rand::random::<u32>());
            document["next_page"] = next_page.as_str().into();
            document["next_step"] = "This read is incomplete. Repeat the call with page set to next_page.".into();
            if self.unfinished_reads.len() == MAX_UNFINISHED_READS {
                self.unfinished_reads.pop_front();
            }
            self.unfinished_reads.push_back((next_page, read));
        }
        document
    }

    /// Writes `value`, or deletes if it is `None`.
    pub async fn write_item(
        &mut self,
        target: &Target,
        scope: Option<String>,
        key: String,
        value: Option<String>,
        mode: WriteMode,
    ) -> Result<Value> {
        self.scopes.check_scope(&scope)?;
        self.reads.remove_deleted_scopes(target).await?;
        let (policy, stored_key) =
            (target.call(ShowPolicy {}).await?, self.reads.names.encode_key(target, &scope, &key).await?);
        self.rights.check_write(target, &policy, &stored_key, value.is_none()).await?;
        self.reads.absorb_action_writes(target).await?;
        let replaces = self.reads.get_item_token(&stored_key);
        if mode == WriteMode::Resolve {
            ensure!(replaces.is_some(), "recall {key:?} or call list_conflicts first, to see every version");
        } else {
            let is_flagged = replaces.as_ref().is_some_and(|token| token.read.is_flagged);
            ensure!(!is_flagged, "{key:?} is in conflict; call resolve_conflict");
        }
        let mut replaces = self.reads.find_token(&stored_key);
        let is_covered = replaces.as_ref().is_none_or(|token| token.read.coverage == Coverage::AllItems);
        ensure!(is_covered, "an unfinished recall covers {key:?}; recall the key, or the remaining pages");
        let (is_protected, overwrite) = (self.rights.is_protected(&policy, &stored_key), mode == WriteMode::Overwrite);
        if is_protected || (replaces.is_none() && !overwrite) {
            let item = self.reads.names.get_item(target, &stored_key).await?;
            if is_protected {
                require_addition(&item, value.as_deref().map(str::as_bytes))?;
            } else if !item.versions.is_empty() {
                bail!(UnreadItem { item, remedy: "recall it first, or repeat the call with overwrite: true" });
            }
            // A version that arrives after this check is kept as a conflict, and so is a delete since the model's read.
            replaces = replaces.filter(|_| item.versions.is_empty()).or(Some(item.token));
        }
        let write =
            ItemWrite { key: key.clone(), deleted: value.is_none(), value, value_base64: None, replaces, overwrite };
        let allowed_prefixes = self.rights.build_delegation(&[&stored_key]).allowed_prefixes.to_vec();
        let version = target.call(DelegatedWrite { write, allowed_prefixes, scope }).await?.version;
        self.reads.absorb_own_writes(target, &[(stored_key.clone(), version)]).await;
        let conflict = self.reads.names.get_item(target, &stored_key).await.ok().map(|item| item.conflict);
        Ok(json!({ "key": key, "version": version, "conflict": conflict }))
    }

    pub async fn explain_action(&mut self, target: &Target, action: Action) -> Result<PresentedStatus> {
        let (action, _) = self.prepare_action(target, action, &mut HashSet::new()).await?;
        let (request_id, filter) = (action.request_id.clone(), build_action_filter(&action.request_id, true));
        let status = target.call_with_handler(ExplainAction { action }, self.effect_command.clone(), filter).await?;
        let is_new_hold = status.state == ActionState::Held
            && !target.call(GetActionStatus { request_id }).await.is_ok_and(|known| known.device == status.device);
        let mut presented = self.present_status(status)?;
        if is_new_hold {
            presented.next_step =
                Some("Nothing was submitted. Call submit_action, which gets the action decided or holds it.");
        }
        Ok(presented)
    }

    pub async fn submit_action(&mut self, target: &Target, action: Action) -> Result<PresentedStatus> {
        let (action, attachment) = self.prepare_action(target, action, &mut HashSet::new()).await?;
        let submitted = vec![SubmittedAction::new(&action, attachment, &self.reads)];
        let session_reads = self.list_session_reads([&action], &submitted);
        let request = SubmitAction {
            action,
            offline: self.is_offline,
            timeout_s: None,
            overwrite: false,
            session: None,
            session_reads,
        };
        let mut result = target.submit_action(request.clone(), self.effect_command.clone()).await;
        if result.as_ref().is_err_and(is_contention) {
            result = target.submit_action(SubmitAction { offline: true, ..request }, self.effect_command.clone()).await;
        }
        let statuses = self.finish_submission(target, submitted, result.map(|status| vec![status])).await?;
        Ok(statuses.into_iter().next().expect("each action has a status"))
    }

    pub async fn submit_group(&mut self, target: &Target, mut group: ActionGroup) -> Result<PresentedGroup> {
        group.clone().into_actions()?;
        let (mut submitted, mut added_keys) = (Vec::new(), HashSet::new());
        for action in &mut group.actions {
            let (prepared, attachment) = self.prepare_action(target, std::mem::take(action), &mut added_keys).await?;
            submitted.push(SubmittedAction::new(&prepared, attachment, &self.reads));
            *action = prepared;
        }
        let (group_id, session_reads) = (group.group_id.clone(), self.list_session_reads(&group.actions, &submitted));
        let request = SubmitGroup {
            group,
            offline: self.is_offline,
            timeout_s: None,
            overwrite: false,
            session: None,
            session_reads,
        };
        let mut result = target.submit_group(request.clone(), self.effect_command.clone()).await;
        if result.as_ref().is_err_and(is_contention) {
            result = target.submit_group(SubmitGroup { offline: true, ..request }, self.effect_command.clone()).await;
        }
        let state = result.as_ref().map_or(ActionState::Held, |status| status.state);
        let actions = self.finish_submission(target, submitted, result.map(|status| status.actions)).await?;
        Ok(PresentedGroup { group_id, state, actions })
    }

    /// Returns [`SubmitAction::session_reads`].
    fn list_session_reads<'a>(
        &self,
        actions: impl IntoIterator<Item = &'a Action>,
        submitted: &[SubmittedAction],
    ) -> Vec<ReadToken> {
        let writes = Vec::from_iter(actions.into_iter().flat_map(|action| self.reads.iter_written_keys(action)));
        let mut reads: Vec<_> = writes.iter().filter_map(|key| self.reads.get_item_token(key)).collect();
        reads.extend(submitted.iter().flat_map(|action| &action.attachment.checked_reads).cloned());
        reads
    }

    /// Keeps the attachments of the `submitted` actions for their retries, and presents the `result`.
    async fn finish_submission(
        &mut self,
        target: &Target,
        submitted: Vec<SubmittedAction>,
        result: Result<Vec<ActionStatus>>,
    ) -> Result<Vec<PresentedStatus>> {
        let error_code = result.as_ref().err().and_then(|error| Some(error.downcast_ref::<Error>()?.code));
        if matches!(error_code, Some(ErrorCode::Unavailable | ErrorCode::Internal)) {
            for SubmittedAction { request_id, attachment, .. } in &submitted {
                let unconfirmed = Attachment { is_unconfirmed: true, ..attachment.clone() };
                self.attachments.entry(request_id.clone()).or_insert(unconfirmed);
            }
        }
        let statuses = match result {
            Ok(statuses) => statuses,
            Err(ref error) if let Some(Error { item: Some(item), .. }) = error.downcast_ref() => {
                bail!(UnreadItem { item: Item::clone(item), remedy: ACTION_REMEDY })
            }
            // A retry after a restart of the server has other reads. A model that took a new id would pay twice.
            Err(error) => match target.call(GetActionStatus { request_id: submitted[0].request_id.clone() }).await {
                Ok(earlier)
                    if self.scopes.allows(earlier.scope.as_deref())
                        && earlier.device == target.call(GetStatus {}).await?.device =>
                {
                    bail!(
                        "{}. An action with this request_id exists; to retry it, do not take a new request_id. Its status \
                     is {}",
                        format!("{error:#}").trim_end_matches("; use a new request_id"),
                        serde_json::to_string(&self.scopes.check_status(earlier)?)?
                    )
                }
                _ => return Err(error),
            },
        };
        for (SubmittedAction { request_id, written_keys, success_writes, attachment }, status) in
            submitted.into_iter().zip(&statuses)
        {
            self.attachments.insert(request_id, Attachment { is_unconfirmed: false, ..attachment });
            self.reads.expect_action_writes(status, written_keys);
            self.reads.expect_success_writes(status, success_writes);
        }
        // The actions are saved. The next write or action repeats this step, and fails with it.
        let _ = self.reads.absorb_action_writes(target).await;
        statuses.into_iter().map(|status| self.present_status(status)).collect()
    }

    pub async fn cancel_action(&self, target: &Target, request: CancelAction) -> Result<ActionStatus> {
        if let Ok(status) = target.call(GetActionStatus { request_id: request.request_id.clone() }).await {
            self.scopes.check_status(status)?;
        }
        self.scopes.check_status(target.call(CancelAction { offline: self.is_offline, ..request }).await?)
    }

    pub async fn synchronize(&self, target: &Target) -> Result<Value> {
        ensure!(!self.is_offline, "this server was started with --offline");
        let request = Synchronize {
            peer: None,
            timeout_s: Some(DEFAULT_ACTION_TIMEOUT_S),
            allow_incomplete: false,
            accept_loss: false,
        };
        let mut report = target.sync_backlog(request, self.effect_command.clone()).await?;
        report.lost.iter_mut().for_each(|losses| self.scopes.filter_losses(losses));
        Ok(json!(report))
    }

    /// Checks the action's writes, selects its executor and attaches the session's reads. `added_keys` collects the protected
    /// keys that one submission writes.
    async fn prepare_action(
        &mut self,
        target: &Target,
        mut action: Action,
        added_keys: &mut HashSet<String>,
    ) -> Result<(Action, Attachment)> {
        ensure!(!action.accept_conflicts, "accept_conflicts is not available; call resolve_conflict");
        self.scopes.check_scope(&action.scope)?;
        self.reads.remove_deleted_scopes(target).await?;
        for write in action.iter_writes() {
            self.reads.names.encode_key(target, &action.scope, &write.key).await?;
        }
        let has_declaration = action.reads.iter().any(|token| Delegation::is_declaration(&token.read));
        ensure!(!has_declaration, "reads has the token of a reserved key");
        let (mut policy, action_hash) = (target.call(ShowPolicy {}).await?, self.hasher.hash_one(&action));
        self.remove_unsaved_attachment(target, &action.request_id).await?;
        let earlier = self.attachments.get(&action.request_id).cloned();
        // A retry gets its decision whatever the policy says now. Its attached reads declare the model's rights.
        let is_retry = earlier.as_ref().is_some_and(|earlier| earlier.action_hash == action_hash);
        self.reads.absorb_action_writes(target).await?;
        let checked_reads = if is_retry {
            Vec::new()
        } else {
            self.check_dependencies(target, &action).await?;
            self.check_action_writes(target, &policy, &action, added_keys).await?
        };
        let attachment = match earlier {
            Some(earlier) => earlier,
            None => {
                self.reads.check_deleted_scopes(&self.delivery)?;
                // With the executor `none`, the action would be charged and the handler would not run.
                let policy_executor = policy.take_kind(&action.kind).and_then(|kind| kind.executor);
                let uses_handler = policy_executor.is_none() && self.effect_command.is_some();
                let default_executor = if uses_handler { Executor::Device } else { Executor::Default };
                Attachment {
                    action_hash,
                    snapshot_number: self.reads.save_snapshot(),
                    reads: self.list_attached_reads(target, &action).await?,
                    default_executor,
                    checked_reads,
                    is_unconfirmed: false,
                }
            }
        };
        if action.executor == Executor::Default {
            action.executor = attachment.default_executor;
        }
        action.reads.extend(self.reads.iter_snapshot(attachment.snapshot_number).chain(&attachment.reads).cloned());
        ensure!(
            action.reads.len() <= MAX_READS_PER_ACTION,
            "this action would declare {} reads, and the limit is {MAX_READS_PER_ACTION}; recall a prefix, which replaces \
             the earlier reads under it, and submit the action again",
            action.reads.len()
        );
        Ok((action, attachment))
    }

    /// The gate treats the writes of a dependency as read, and the model knows only those of its own actions.
    async fn check_dependencies(&self, target: &Target, action: &Action) -> Result<()> {
        let is_own = |id: &&String| self.attachments.get(*id).is_some_and(|attachment| !attachment.is_unconfirmed);
        if let Some(dependency) = action.depends_on.iter().find(|id| !is_own(id)) {
            ensure!(
                has_saved_action(target, &action.request_id).await?,
                "depends_on names {dependency:?}, but submit_action or submit_group has returned no such action in this \
                 session, so nothing was submitted; wait until get_action_status shows its success, recall what it \
                 may have changed, and submit without it in depends_on"
            );
        }
        Ok(())
    }

    /// Applies the rules of `remember` and `forget`, and returns the reads that this took.
    async fn check_action_writes(
        &mut self,
        target: &Target,
        policy: &Policy,
        action: &Action,
        added_keys: &mut HashSet<String>,
    ) -> Result<Vec<ReadToken>> {
        let mut checked_reads = Vec::new();
        if action.iter_writes().next().is_none() {
            return Ok(checked_reads);
        }
        // After a restart of the server, a retry finds its own writes. The store saves no second action under its id.
        let is_saved = has_saved_action(target, &action.request_id).await?;
        for write in action.iter_writes() {
            let key = &self.reads.names.get_stored_key(&action.scope, &write.key);
            let is_protected = self.rights.is_protected(policy, key);
            self.rights.check_write(target, policy, key, write.value.is_none()).await?;
            let is_expected = self.reads.is_write_expected(key);
            if is_saved || (!is_protected && (is_expected || self.reads.has_seen(key))) {
                continue;
            }
            let item = self.reads.names.get_item(target, key).await?;
            if is_protected {
                let is_first_write = !is_expected && added_keys.insert(key.clone());
                require_addition(&item, write.value.as_deref().filter(|_| is_first_write))?;
            } else if !item.versions.is_empty() {
                bail!(UnreadItem { item, remedy: ACTION_REMEDY });
            }
            checked_reads.push(item.token);
        }
        Ok(checked_reads)
    }

    /// An action that a failed submission has not saved gets the current reads.
    async fn remove_unsaved_attachment(&mut self, target: &Target, request_id: &str) -> Result<()> {
        if self.attachments.get(request_id).is_some_and(|attachment| attachment.is_unconfirmed)
            && !has_saved_action(target, request_id).await?
        {
            self.attachments.remove(request_id);
        }
        Ok(())
    }

    async fn list_attached_reads(&self, target: &Target, action: &Action) -> Result<Vec<ReadToken>> {
        let mut reads = self.reads.list_undeclared_tokens(action);
        // Only the server declares the model's rights.
        reads.retain(|token| !Delegation::is_declaration(&token.read));
        let keys: Vec<&str> = action.iter_writes().map(|write| write.key.as_str()).collect();
        if !keys.is_empty() {
            let household = target.call(GetStatus {}).await?.household;
            reads.extend(self.rights.build_delegation(&keys).build_reads(household));
        }
        Ok(reads)
    }

    /// Any `status` may be that of another caller's action, which has read other scopes.
    pub fn present_status(&self, status: ActionStatus) -> Result<PresentedStatus> {
        let status = self.scopes.check_status(status)?;
        let keys = &status.changed_keys;
        let build_required_read = |name: &String| json!({ if name.ends_with('/') { "prefix" } else { "key" }: name });
        let (recall, next_step) = match (status.state, status.reason) {
            (ActionState::Committed, _) => return Ok(PresentedStatus { status, recall: None, next_step: None }),
            (ActionState::Held, Some(Reason::NeedsApproval)) => (
                Vec::new(),
                "The action has not run. Only a person can approve it, with `homestate action approve` or in the \
                 console. Tell the user, and do not submit another one or split it; call sync and get_action_status later.",
            ),
            (ActionState::Held, Some(Reason::Scheduled)) => (
                Vec::new(),
                "The action waits for its not_before, and is refused then if what you recalled has changed. Do not submit \
                 another one; cancel_action stops it.",
            ),
            (ActionState::Held, _) => {
                (Vec::new(), "The action has not run. Do not submit another one; call get_action_status later.")
            }
            (_, Some(Reason::StaleRead)) => (
                self.reads.find_covering_reads(&status),
                "changed_keys changed after you read them. Make each call in recall, plan again with the new values, \
                 and submit with a new request_id.",
            ),
            (_, Some(Reason::Conflict)) => (
                self.reads.find_covering_reads(&status),
                "An item that you read has concurrent versions. Ask the user which is right, call resolve_conflict \
                 or, if that is refused, let the user resolve it, make each call in recall, and submit with a new request_id.",
            ),
            (_, Some(Reason::MissingRead)) => (
                keys.iter().map(build_required_read).collect(),
                "The policy requires reads that you have not made. Make each call in recall, with all of its pages, \
                 check the plan against the results, and submit with a new request_id.",
            ),
            (_, Some(Reason::GroupFailed)) => {
                (Vec::new(), "Nothing in its group ran. The action at fault has the reason.")
            }
            (_, Some(Reason::MissingSpend)) => {
                (Vec::new(), "Add spend, with the most that the action may cost, and submit with a new request_id.")
            }
            _ => (Vec::new(), "The refusal is final and nothing ran. Tell the user the reason."),
        };
        Ok(PresentedStatus { status, recall: Some(recall), next_step: Some(next_step) })
    }
}

/// A status request also finds another device's action, and reads `DEVICE:ID` as the action `ID`.
async fn has_saved_action(target: &Target, request_id: &str) -> Result<bool> {
    match target.call(GetActionStatus { request_id: request_id.to_owned() }).await {
        Ok(status) => Ok(status.request_id == request_id && status.device == target.call(GetStatus {}).await?.device),
        Err(error) if matches!(error.code, ErrorCode::Unavailable | ErrorCode::Internal) => Err(error.into()),
        Err(_) => Ok(false),
    }
}
