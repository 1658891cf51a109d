//! Converts the unfinished actions of a version 1 store.

use homestate_core::contract::{ActionRecordV1, Cause};
use rusqlite::{Connection, OptionalExtension};
use serde::Deserialize;

use super::{
    entry::{CONTENT_PREFIX, LocalTime, Progress, build_document_name},
    phase::{EffectPhase, Phase},
    watch_index::Watch,
};
use crate::Result;

#[derive(Deserialize)]
enum StageV1 {
    Held(Cause),
    Decided(ActionRecordV1),
}

#[derive(Deserialize)]
struct ProgressV1 {
    stage: StageV1,
    submitted_at: LocalTime,
    not_before_ms: Option<i64>,
    expiry_ms: i64,
    is_sent: bool,
    senders: Vec<u64>,
    is_cancel_requested: bool,
    started_by: Option<u64>,
    is_replicated: bool,
    is_finished: bool,
    may_have_run: bool,
}

impl From<ProgressV1> for Progress {
    fn from(old: ProgressV1) -> Self {
        let effect = match old.started_by {
            _ if old.is_finished => EffectPhase::Finished,
            Some(nonce) => EffectPhase::Started { nonce },
            None if old.is_cancel_requested => EffectPhase::Cancelling,
            None => EffectPhase::Pending,
        };
        let phase = match old.stage {
            StageV1::Held(cause) if old.is_cancel_requested => Phase::Cancelling(cause),
            StageV1::Held(cause) if old.is_sent => Phase::Sent(cause),
            StageV1::Held(cause) => Phase::Unsent(cause),
            StageV1::Decided(record) => {
                Phase::Decided { record: record.into(), is_replicated: old.is_replicated, effect }
            }
        };
        let senders = Some(old.senders).filter(|_| !old.may_have_run);
        Self {
            phase,
            submitted_at: old.submitted_at,
            not_before_ms: old.not_before_ms,
            expiry_ms: old.expiry_ms,
            senders,
            restriction: None,
            is_unstored: false,
            follows_restore: false,
        }
    }
}

/// Passes the rows of the tables `actions` and `watched_actions` to `write_document`, and drops the tables.
pub(crate) fn migrate_actions(
    connection: &Connection,
    write_document: impl Fn(&str, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut statement = connection.prepare("SELECT id, progress, submission FROM actions LIMIT 1")?;
    while let Some(row) = statement.query_row([], |row| row.try_into()).optional()? {
        let (id, progress, submission): (u64, Vec<u8>, Vec<u8>) = row;
        // The documents reuse its pages, so the file does not double.
        connection.execute("DELETE FROM actions WHERE id = ?", [id])?;
        let progress = Progress::from(postcard::from_bytes::<ProgressV1>(&progress)?);
        write_document(&progress.build_document_name(id), &postcard::to_stdvec(&progress)?)?;
        write_document(&build_document_name(CONTENT_PREFIX, id), &submission)?;
    }
    let mut statement = connection.prepare("SELECT id, watch FROM watched_actions")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let watch: Watch = postcard::from_bytes(&row.get::<_, Vec<u8>>(1)?)?;
        watch.write_documents(row.get(0)?, &write_document)?;
    }
    drop(rows);
    Ok(connection.execute_batch("DROP TABLE actions; DROP TABLE watched_actions")?)
}
