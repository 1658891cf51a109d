//! Checks received parts of the log against a replica, and applies or stages them.
//!
//! Several sessions may feed one replica, so any part may repeat what another has delivered.

use crate::{
    Cursor, Error, Result,
    log::Replica,
    wire::{CatchUpEnd, LogChunk, StagedCatchUp, decode_positions},
};

pub(super) fn build_divergence_error() -> Error {
    Error::Protocol("the two logs differ because the cloud was restored; sync each device with the cloud".to_owned())
}

pub(super) fn receive_chunk(replica: &mut (impl Replica + ?Sized), chunk: &LogChunk) -> Result<()> {
    validate_chunk(chunk)?;
    let head = replica.get_head()?;
    if chunk.through.position <= head.position {
        return Ok(());
    }
    let Some(required_head) = chunk.required_head else {
        check_continuation(chunk, head)?;
        return replica.apply_chunk(chunk);
    };
    let staged = replica.get_staged()?.unwrap_or(StagedCatchUp { through: head, required_head });
    if chunk.through.position <= staged.through.position {
        return Ok(());
    }
    check_continuation(chunk, staged.through)?;
    let required_head = required_head.max(staged.required_head);
    replica.stage_chunk(chunk, StagedCatchUp { through: chunk.through, required_head })
}

pub(super) fn receive_catch_up_end(replica: &mut (impl Replica + ?Sized), end: &CatchUpEnd) -> Result<()> {
    if end.head.position <= replica.get_head()?.position {
        return Ok(());
    }
    match replica.get_staged()? {
        Some(staged) if staged.through == end.head && staged.required_head <= end.head.position => {
            replica.finish_catch_up(end, &decode_positions(&end.live_positions)?)
        }
        _ => Err(Error::Protocol(format!(
            "another sender took over the catch-up that ends at position {}",
            end.head.position
        ))),
    }
}

/// Checks that `chunk` covers the position after `cursor`, in the same log.
fn check_continuation(chunk: &LogChunk, cursor: Cursor) -> Result<()> {
    if chunk.after.position > cursor.position {
        return Err(Error::Protocol(format!(
            "a chunk starts after position {}, but this log ends at {}",
            chunk.after.position, cursor.position
        )));
    }
    let started_epoch = chunk.epochs.iter().rfind(|epoch| epoch.first_position <= cursor.position);
    if started_epoch.map_or(chunk.after.epoch, |epoch| epoch.id) != cursor.epoch {
        return Err(build_divergence_error());
    }
    Ok(())
}

/// The columns of each record are validated as the replica decodes them.
fn validate_chunk(chunk: &LogChunk) -> Result<()> {
    let records = chunk.records.iter().map(|record| (&record.positions, &record.batch.versions));
    let assignments = chunk.assignments.iter().map(|assignment| (&assignment.positions, &assignment.versions));
    for (positions, versions) in records.chain(assignments) {
        versions.validate()?;
        positions.validate(versions.get_write_count())?;
        if positions.get_last() > chunk.through.position {
            return Err(Error::Malformed(format!(
                "position {} lies outside a chunk that ends at {}",
                positions.get_last(),
                chunk.through.position
            )));
        }
    }
    Ok(())
}
