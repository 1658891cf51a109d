//! Shows which commits the author of a write had seen, if its token was read on a replica that is ahead of its device.
//!
//! A `read_position` names no log, so it never exceeds the cursor of the device, by which a restore detects a lost log. The
//! write's transaction therefore deletes a system key that names the token's cursor. The cloud purges it like any tombstone.

use std::collections::BTreeMap;

use super::find_read_position;
use crate::{
    ActorId, Cursor, EpochId, Position, Result, Version,
    batch::WriteHeader,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

/// Followed by `EPOCH/POSITION/ACTOR/FIRST_SEQUENCE/LAST_SEQUENCE`.
pub const NEWER_READ_PREFIX: &str = SystemKey::NewerRead.get_prefix();
/// Per call of [`NewerReads::store`], whose transaction then fits a batch. A further write keeps its `read_position`.
const MAX_STORED_RANGES: usize = 1024;

/// Ranges of consecutive writes, by their first version. Each has its last sequence, and the cursor of its token.
#[derive(Debug, Default)]
pub struct NewerReads(BTreeMap<Version, (u64, Cursor)>);

impl NewerReads {
    /// Adds the write `version`, which follows all earlier ones and has a token of `cursor`.
    pub fn add_write(&mut self, version: Version, cursor: Cursor) {
        match self.0.iter_mut().next_back() {
            Some((first, range)) if first.actor == version.actor && *range == (version.sequence - 1, cursor) => {
                range.0 = version.sequence
            }
            _ => _ = self.0.insert(version, (version.sequence, cursor)),
        }
    }

    /// Call it in the transaction of the writes.
    pub fn store(&self, transaction: &mut dyn Transaction) -> Result<()> {
        self.0.iter().take(MAX_STORED_RANGES).try_for_each(|(first, (last_sequence, cursor))| {
            let numbers = [cursor.epoch.0, cursor.position, first.actor.0, first.sequence, *last_sequence];
            let suffix = numbers.map(|number| number.to_string()).join("/");
            system::delete_value(transaction, &format!("{NEWER_READ_PREFIX}{suffix}"))
        })
    }

    /// Adds the range that `header` declares, if that is of its own actor. Returns whether its key has [`NEWER_READ_PREFIX`].
    pub fn add_declaration(&mut self, header: &WriteHeader<'_>) -> bool {
        let Some(suffix) = header.key.strip_prefix(NEWER_READ_PREFIX) else { return false };
        let numbers: Option<Vec<u64>> = suffix.split('/').map(|part| part.parse().ok()).collect();
        if let Some(&[epoch, position, actor, sequence, last_sequence]) = numbers.as_deref()
            && ActorId(actor) == header.version.actor
        {
            let cursor = Cursor { epoch: EpochId(epoch), position };
            self.0.insert(Version { sequence, ..header.version }, (last_sequence, cursor));
        }
        true
    }

    /// Reduces each cursor to what it shares with the log of `view`, and returns the function that gives a position through
    /// which the author of a write had seen that log.
    pub fn resolve_positions(
        mut self,
        view: &mut dyn ItemView,
    ) -> Result<impl Fn(&WriteHeader<'_>) -> Position + use<>> {
        for (_, cursor) in self.0.values_mut() {
            cursor.position = find_read_position(view, *cursor)?.unwrap_or(0);
        }
        Ok(move |&WriteHeader { version, read_position, .. }: &WriteHeader<'_>| {
            match self.0.range(..=version).next_back() {
                Some((first, (last, cursor))) if first.actor == version.actor && version.sequence <= *last => {
                    read_position.max(cursor.position)
                }
                _ => read_position,
            }
        })
    }
}
