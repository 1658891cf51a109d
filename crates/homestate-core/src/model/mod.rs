//! The data of contracts: actions, the policy, action records, effects and the gate's messages, with their merge rules and
//! storage keys. Nothing here decides an action. [`crate::contract`] does, and exports these types.

pub(crate) mod action;
pub(crate) mod approval;
mod audit;
pub(crate) mod budget;
mod cause;
pub(crate) mod charge;
pub(crate) mod content_hash;
pub(crate) mod contest;
pub(crate) mod effect;
mod extension;
pub(crate) mod group;
pub(crate) mod hold_index;
pub(crate) mod idempotency;
pub(crate) mod json;
pub(crate) mod lifecycle;
pub(crate) mod lost;
pub(crate) mod lost_report;
pub(crate) mod messages;
mod overwrites;
pub(crate) mod policy;
pub(crate) mod predecessors;
pub(crate) mod record;
pub(crate) mod replacements;
pub(crate) mod status;
pub(crate) mod summary;
mod timestamp;
pub(crate) mod trail;
pub(crate) mod version_1;
mod version_2;
pub(crate) mod write;

pub use self::{
    action::{Action, Consistency, ContentHash, Executor, MAX_RESULT_BYTES, OnUnavailable, Spend, Submission},
    approval::{ApprovalAnswer, ApprovalRule, GroupedAction, PendingApproval, Verdict},
    audit::{ActionAudit, ActionList, ActionQuery, Approver, AuditedRead},
    cause::{Author, Cause, MAX_NAMED_CHANGES},
    content_hash::is_same_content,
    contest::{ContestState, ContestedCause},
    effect::{Dispatch, Effect, EffectResult, EffectState, Outbox, OutboxEntry, Permit, Report},
    extension::{Extension, Relations},
    group::{ActionGroup, GroupMembership, GroupStatus, MAX_GROUP_ACTIONS, validate_group_size},
    json::{ActionWrite, JsonText},
    lifecycle::{Charge, Commit, Decision, Hold, Transition},
    lost::{
        Fingerprint, get_lost_commit, has_lost_fingerprint, list_unrefused_actions, may_have_lost_commits,
        record_lost_commits,
    },
    messages::{Attempt, Event, GateReply, Request, Response},
    overwrites::{MAX_OVERWRITES, OVERWRITES_PREFIX, Overwrites},
    policy::{
        GRANT_PREFIX, KindPolicy, POLICY_KEY, Policy, StoredPolicy, Writers, check_write_permission, get_kind_policy,
        get_policy, list_policies,
    },
    predecessors::Predecessors,
    record::{
        ACTION_PREFIX, ActionId, ActionRecord, Process, apply_transition, get_record, get_record_or_hold,
        get_record_position, list_actions, resolve_action, write_record,
    },
    status::{ActionState, ActionStatus, KeyChange, Outcome, Reason},
    summary::SummaryPass,
    timestamp::Timestamp,
    trail::RecordDetails,
    version_1::ActionRecordV1,
    write::{RepeatedTransaction, WriteId},
};
pub(crate) use self::{
    action::{validate_name, validate_stored_name},
    record::{find_records, find_repeated_charges},
};
