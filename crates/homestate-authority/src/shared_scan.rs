//! One scan of the log for all the actions that a device held.
//!
//! An offline device's reads all have the same cursor, and weeks of writes may follow it. Scanning
//! them once per action would multiply the cost by the number of held actions.

use homestate_core::{
    Position, Result, Version, contract,
    request::Request,
    token::{SelectorSet, is_under_any_prefix},
    view::ItemView,
    wire::Message,
};

pub(super) struct SharedScan {
    after: Position,
    /// The end of the log at the time of the scan.
    through: Position,
    keys: Vec<Vec<u8>>,
    prefixes: Vec<String>,
    /// In position order.
    changes: Vec<(String, Version, Option<Position>)>,
}

impl SharedScan {
    /// Scans for the reads in `messages`, from their oldest cursor. Returns `None` if nothing would share the scan, or
    /// nothing follows that cursor.
    pub fn run<'a>(log: &mut dyn ItemView, messages: impl Iterator<Item = &'a Message>) -> Result<Option<Self>> {
        let read_sets: Vec<_> = messages
            .filter_map(|message| match message {
                Message::Request {
                    request: Request::Contract(contract::Request::Submit { submission, .. }), ..
                } => Some(&submission.reads),
                _ => None,
            })
            .filter(|reads| !reads.groups.is_empty())
            .collect();
        let groups = read_sets.iter().flat_map(|reads| &reads.groups);
        let Some(after) = groups.map(|(knowledge, _)| knowledge.cursor.position).min() else { return Ok(None) };
        let through = log.get_knowledge()?.cursor.position;
        if read_sets.len() < 2 || after >= through {
            return Ok(None);
        }
        let selectors = SelectorSet::for_reads(read_sets.iter().flat_map(|reads| reads.iter()));
        let mut changes = Vec::new();
        log.scan_changes(after, &selectors, &mut |key, version, position| {
            changes.push((key.to_owned(), version, position))
        })?;
        changes.sort_by_key(|(_, _, position)| *position);
        let mut keys: Vec<_> = selectors.keys.iter().map(|key| key.to_vec()).collect();
        keys.sort_unstable();
        let prefixes = selectors.prefixes.iter().map(|prefix| (*prefix).to_owned()).collect();
        Ok(Some(Self { after, through, keys, prefixes, changes }))
    }

    /// Does the part of [`ItemView::scan_changes`] that this scan included, and returns the position after which the rest is.
    pub fn replay(
        &self,
        after: Position,
        selectors: &SelectorSet<'_>,
        visit: &mut dyn FnMut(&str, Version, Option<Position>),
    ) -> Position {
        let is_included = (self.after..self.through).contains(&after)
            && selectors.keys.iter().all(|key| self.keys.binary_search_by(|other| other[..].cmp(key)).is_ok())
            && selectors.prefixes.iter().all(|prefix| is_under_any_prefix(prefix.as_bytes(), &self.prefixes));
        if is_included {
            let changes = &self.changes[self.changes.partition_point(|(_, _, position)| *position <= Some(after))..];
            let changes = changes.iter().filter(|(key, ..)| selectors.matches(key.as_bytes()));
            changes.for_each(|(key, version, position)| visit(key, *version, *position));
        }
        if is_included { self.through } else { after }
    }
}
