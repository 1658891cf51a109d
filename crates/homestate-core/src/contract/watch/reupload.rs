//! Compares the watches with the writes that a reupload brings, and the watches that it brings with earlier writes.

use super::{
    ContestedWatches, ContestingWrites,
    storage::{StoredWatch, list_watches},
};
use crate::{
    Position, Result, Version, batch::WriteHeader, contract::ContestedCause, restore::Reuploads, view::ItemView,
};

#[derive(Debug)]
pub struct ReuploadWatches {
    /// Each with whether the uploader's log had its commit.
    watches: Vec<(StoredWatch, bool)>,
    /// See [`Reuploads::find_earliest_fork`].
    earliest_fork: Position,
    /// The upload follows it.
    upload_position: Position,
    pub contested: ContestedWatches,
}

impl ReuploadWatches {
    /// The uploader's log agrees with this one through `fork`, and had the writes that `was_positioned` selects.
    pub fn load(
        view: &mut dyn ItemView,
        fork: Position,
        upload_position: Position,
        was_positioned: impl Fn(Version) -> bool,
    ) -> Result<Self> {
        let (reuploads, earliest_fork) = (Reuploads::load(view)?, Reuploads::find_earliest_fork(view, fork)?);
        let find_fork =
            |position| if position > upload_position { Some(earliest_fork) } else { reuploads.find_fork(position) };
        let watches = list_watches(view, find_fork)?.into_iter().map(|stored| {
            let is_shared = stored.watch.position < fork || was_positioned(stored.version);
            (stored, is_shared)
        });
        Ok(Self { watches: watches.collect(), earliest_fork, upload_position, contested: ContestedWatches::new() })
    }

    /// `write` follows the fork. If it `was_positioned` in the uploader's log, that log has compared it with its commits.
    pub fn check_write(&mut self, position: Position, write: &WriteHeader<'_>, was_positioned: bool) {
        let is_uploaded = position > self.upload_position;
        self.watches.retain(|(StoredWatch { watch, write_position, .. }, is_shared)| {
            let is_compared = (was_positioned && *is_shared) || (!is_uploaded && watch.position < self.upload_position);
            let (commit_position, cause) = match watch.position < self.earliest_fork {
                true => (watch.position + 1, watch.cause),
                false => (Position::MAX, ContestedCause::Unverifiable),
            };
            let is_contested = !is_compared && write.contests(watch.id.device, &watch.reads, commit_position);
            if is_contested {
                let mut writes = ContestingWrites::default();
                writes.add_write(write.key, write);
                self.contested.insert(*write_position, (watch.id.clone(), cause, writes));
            }
            !is_contested
        });
    }
}
