//! `homestate cluster schedule-backups`.

use std::num::{NonZeroU32, NonZeroUsize};

use anyhow::{Context, Result};
use homestate_server::admin::{ArchiveStatus, BackupSchedule, SetBackupSchedule};
use jiff::{SignedDuration, Span, SpanRelativeTo};

use super::ClusterArgs;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The interval, such as 30m, 1h or 1d
    #[arg(long, value_name = "DURATION", value_parser = parse_interval_s, required_unless_present = "off")]
    every: Option<NonZeroU32>,
    /// After each backup, delete all but this many of the newest, and the archive before them
    #[arg(long, value_name = "COUNT", required_unless_present = "off")]
    keep: Option<NonZeroUsize>,
    /// End the schedule. The archive continues
    #[arg(long, conflicts_with_all = ["every", "keep"])]
    off: bool,
}

fn parse_interval_s(text: &str) -> Result<NonZeroU32> {
    let duration = text.parse::<Span>().and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
    let seconds = duration.ok().and_then(|duration| u32::try_from(duration.as_secs()).ok());
    seconds.and_then(NonZeroU32::new).context("expected a duration of at least 1s, such as 30m, 1h or 1d")
}

pub async fn set_schedule(Args { cluster, every, keep, .. }: Args) -> Result<Output> {
    let schedule = every.zip(keep).map(|(interval_s, keep_count)| BackupSchedule { interval_s, keep_count });
    cluster.put_setting("backup-schedule", &SetBackupSchedule { schedule }, &describe_schedule(schedule)).await
}

fn describe_schedule(schedule: Option<BackupSchedule>) -> String {
    let Some(BackupSchedule { interval_s, keep_count }) = schedule else {
        return "No backups are scheduled.".to_owned();
    };
    let interval = SignedDuration::from_secs(interval_s.get().into());
    format!("The cluster backs up to its archive's location every {interval:#}, and keeps {keep_count} backups.")
}

pub(super) fn describe_runs(status: &ArchiveStatus) -> String {
    let (mut text, runs) = (describe_schedule(status.schedule), &status.scheduled_runs);
    if status.schedule.is_some() {
        text.extend(runs.last_backup.map(|id| format!("\nThe last scheduled backup is {id}.")));
        text.extend(runs.last_error.as_ref().map(|error| format!("\nThe last run has failed: {error}")));
    }
    text
}
