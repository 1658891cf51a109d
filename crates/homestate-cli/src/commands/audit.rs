//! `action list` and `action audit`.

use anyhow::Result;
use clap::Args;
use homestate_api::{
    ActionAudit, ActionList, ActionState, ActionStatus, AuditAction, ListActions, MAX_PAGE_ITEMS, Outcome, Reason,
};
use homestate_core::contract::AuditedRead;

use super::{
    action::{ActionName, format_status, format_time, resolve_submitter},
    pages::{Page, print_pages},
};
use crate::{
    output::{Output, escape_controls},
    target::{DirectoryArgs, Target},
};

const EMPTY_TEXT: &str = "No actions.";

#[derive(Args)]
pub struct ListArgs {
    /// committed, held or refused
    #[arg(long)]
    state: Option<ActionState>,
    /// Such as stale_read or needs_approval
    #[arg(long)]
    reason: Option<Reason>,
    /// succeeded, failed, not_run or unknown
    #[arg(long)]
    outcome: Option<Outcome>,
    #[arg(long)]
    kind: Option<String>,
    /// The submitter's member
    #[arg(long)]
    member: Option<String>,
    /// The id or name of the submitter
    #[arg(long)]
    device: Option<String>,
    /// "" is the default scope
    #[arg(long, value_name = "NAME")]
    scope: Option<String>,
    #[arg(long, value_name = "NAME")]
    budget: Option<String>,
    /// Only contested commits
    #[arg(long)]
    contested: bool,
    /// Only actions that were charged more than they declared
    #[arg(long)]
    overcharged: bool,
    /// Submitted at or after this time, such as 2027-03-01T08:00:00Z. A date is its start in UTC
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<jiff::Timestamp>,
    /// Submitted before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<jiff::Timestamp>,
    /// Only the newest N, up to 10,000
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

pub(super) async fn list_actions(directory: &DirectoryArgs, arguments: ListArgs, is_json: bool) -> Result<Output> {
    let device = match &arguments.device {
        Some(name) => Some(resolve_submitter(&Target::open(directory)?, name).await?),
        None => None,
    };
    let query = ListActions {
        state: arguments.state,
        reason: arguments.reason,
        outcome: arguments.outcome,
        kind: arguments.kind,
        member: arguments.member,
        device,
        scope: arguments.scope,
        budget: arguments.budget,
        contested: arguments.contested.then_some(true),
        overcharged: arguments.overcharged.then_some(true),
        since_ms: arguments.since.map(jiff::Timestamp::as_millisecond),
        until_ms: arguments.until.map(jiff::Timestamp::as_millisecond),
        limit: arguments.limit.or(Some(MAX_PAGE_ITEMS)),
        page: None,
    };
    if arguments.limit.is_none() {
        return print_pages(directory, |page| ListActions { page, ..query.clone() }, is_json, EMPTY_TEXT).await;
    }
    let list = Target::open(directory)?.call(query).await?;
    let text: String = list.actions.iter().map(ActionList::format_entry).collect();
    Ok(Output::new(&list, if text.is_empty() { EMPTY_TEXT } else { &text }))
}

impl Page for ActionList {
    type Entry = ActionStatus;
    const ENTRIES_FIELD: &str = "actions";

    fn take_entries(&mut self) -> Vec<ActionStatus> {
        std::mem::take(&mut self.actions)
    }

    fn take_next_page(&mut self) -> Option<String> {
        self.next_page.take()
    }

    fn format_entry(status: &ActionStatus) -> String {
        let member = status.member.as_deref().unwrap_or("-");
        format!("{}  {member}  {}", status.submitted_at_ms.map_or("-".to_owned(), format_time), format_status(status))
    }
}

pub(super) async fn audit_action(directory: &DirectoryArgs, name: ActionName) -> Result<Output> {
    let target = Target::open(directory)?;
    let audit = target.call(AuditAction { request_id: name.resolve(&target).await? }).await?;
    let lines = list_lines(&audit)?.into_iter().map(|line| format!("  {}\n", escape_controls(&line)));
    Ok(Output::new(&audit, format_status(&audit.status) + &lines.collect::<String>()))
}

fn list_lines(audit: &ActionAudit) -> Result<Vec<String>> {
    let format_suffix =
        |time_ms: Option<i64>| time_ms.map(|time_ms| format!(" at {}", format_time(time_ms))).unwrap_or_default();
    let member = audit.member.as_deref().unwrap_or("an unknown member");
    let mut lines =
        vec![format!("submitted by {member} on device {}{}", audit.device, format_suffix(audit.submitted_at_ms))];
    for (verb, approver) in [("approved", &audit.approved_by), ("denied", &audit.denied_by)] {
        let time = format_suffix(audit.answered_at_ms);
        lines.extend(approver.iter().map(|by| format!("{verb} by {} on device {}{time}", by.member, by.device)));
    }
    lines.extend(audit.decided_at_ms.map(|time_ms| format!("decided at {}", format_time(time_ms))));
    lines.extend(
        audit.status.spend.iter().map(|spend| format!("declared {} from budget {}", spend.amount, spend.budget)),
    );
    let excess = Some(audit.unapproved_amount).filter(|amount| *amount > 0);
    lines.extend(excess.map(|amount| format!("charged {amount} beyond what was allowed or approved")));
    lines.extend(audit.payload.iter().map(|payload| format!("payload {}", payload.as_str())));
    if let Some(policy) = &audit.policy {
        let mut terms: serde_json::Map<_, _> = serde_json::from_value(serde_json::to_value(policy)?)?;
        terms.retain(|_, value| !value.is_null() && value.as_array().is_none_or(|values| !values.is_empty()));
        lines.push(format!("policy {}", serde_json::Value::from(terms)));
    }
    lines.extend(audit.reads.iter().flat_map(list_read_lines));
    lines.extend(
        (audit.omitted_read_count > 0).then(|| format!("{} further reads are not shown", audit.omitted_read_count)),
    );
    lines.extend((!audit.has_detail).then(|| "its reads, payload and policy are not kept".to_owned()));
    Ok(lines)
}

fn parse_time(text: &str) -> Result<jiff::Timestamp, jiff::Error> {
    // A time of day without an offset is ambiguous, and stays an error.
    match jiff::civil::Date::strptime("%F", text) {
        Ok(date) => Ok(date.to_zoned(jiff::tz::TimeZone::UTC)?.timestamp()),
        Err(_) => text.parse(),
    }
}

fn list_read_lines(read: &AuditedRead) -> Vec<String> {
    let parts = [
        Some(format!("read {} {:?}", if read.is_prefix { "prefix" } else { "key" }, read.key)),
        read.scope.as_ref().map(|scope| format!(" in scope {scope}")),
        (read.has_all_items && read.items.is_empty()).then(|| ", which was empty".to_owned()),
        (!read.has_all_items).then(|| ", which has changed since or is not shown in full".to_owned()),
    ];
    let values = read.items.iter().filter_map(|item| Some((&item.key, item.value.as_ref()?)));
    let values = values.map(|(key, value)| format!("  {key} = {}", String::from_utf8_lossy(value)));
    std::iter::once(parts.into_iter().flatten().collect()).chain(values).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_a_date_or_has_an_offset() {
        let seconds = ["1970-01-02", "1970-01-02T01:00:00+01:00"].map(|text| parse_time(text).unwrap().as_second());
        assert_eq!(seconds, [86_400; 2]);
        assert!(["1970-01-02T01:00:00", "1970-02-30", "today"].iter().all(|text| parse_time(text).is_err()));
    }
}
