//! Keeps a webhook from repeating after a restore that lacked the end of the archive.
//!
//! The lost log may have committed an action and sent its webhook, although no store knows that. So an action that may have
//! reached the gate before such a restore commits with the outcome `unknown`, and nothing is sent.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    ActionId, Executor,
    gate::GateInput,
    hold::{Content, HoldIndex},
};
use crate::{
    Cursor, Position, Result,
    request::Context,
    restore::RestoreId,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const KEY: &str = SystemKey::LogGap.get_key();

/// The last such restore.
#[derive(Serialize, Deserialize)]
struct LogGap {
    id: RestoreId,
    /// The end of the log that it kept.
    position: Position,
    time_ms: i64,
    /// The held actions that no lost log had received.
    new_actions: BTreeSet<ActionId>,
}

impl system::SystemValue for LogGap {}

impl LogGap {
    /// Returns `None` unless the action of `input` has a webhook.
    fn load_for(view: &mut dyn ItemView, input: &GateInput) -> Result<Option<Self>> {
        if input.content.submission.executor != Executor::Cloud {
            return Ok(None);
        }
        let merge = |left, right| std::cmp::max_by_key(left, right, |gap: &Self| gap.id);
        system::read_value(view, KEY, merge)
    }

    /// Reports whether no lost log can have received the action of `input`. `is_stored` means that it has a held record.
    fn is_new_action(&self, view: &mut dyn ItemView, input: &GateInput, is_stored: bool) -> Result<bool> {
        if is_stored {
            return Ok(self.new_actions.contains(&input.id));
        }
        if input.attempt.is_first_session {
            return Ok(true);
        }
        // The cloud service's retry has a new cursor, and its earlier reads.
        let Content { principal, submission } = &input.content;
        let groups = submission.reads.groups.iter().filter(|_| !principal.has_store());
        let read_cursors = groups.map(|(knowledge, _)| knowledge.cursor);
        for cursor @ Cursor { position, .. } in read_cursors.chain([submission.cursor]) {
            if position <= self.position || !view.contains_cursor(cursor)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Records that the restore `id` has kept the log through `position`, and may have lost archived commits.
pub fn record_log_gap(
    transaction: &mut dyn Transaction,
    id: RestoreId,
    position: Position,
    time_ms: i64,
) -> Result<()> {
    system::write_value(transaction, KEY, &LogGap { id, position, time_ms, new_actions: BTreeSet::new() })
}

/// Reports whether a lost log may have sent the webhook of the undecided action of `input`.
pub(super) fn may_have_sent_webhook(view: &mut dyn ItemView, input: &GateInput, is_stored: bool) -> Result<bool> {
    let Some(gap) = LogGap::load_for(view, input)? else { return Ok(false) };
    let was_due = input.content.submission.extension.not_before.is_none_or(|time| time.0 <= gap.time_ms);
    Ok(was_due && !gap.is_new_action(view, input, is_stored)?)
}

/// Call it when the actions of `inputs` have got their first held records and index entries.
pub(super) fn record_first_holds<'a>(
    context: &mut Context<'_>,
    inputs: impl IntoIterator<Item = &'a GateInput>,
) -> Result<()> {
    for input in inputs {
        if let Some(mut gap) = LogGap::load_for(context.transaction, input)?
            && gap.is_new_action(context.transaction, input, false)?
        {
            let index = HoldIndex::load(context.transaction)?;
            gap.new_actions.retain(|id| index.get_entry(id).is_some());
            gap.new_actions.insert(input.id.clone());
            system::write_value(context.transaction, KEY, &gap)?;
        }
    }
    Ok(())
}
