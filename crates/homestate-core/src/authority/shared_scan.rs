//! One scan of the log for all the actions that a device held.
//!
//! An offline device's reads all have the same cursor, and weeks of writes may follow it. Scanning
//! them once per action would multiply the cost by the number of held actions.

use crate::{
    Position, Result, Version, contract,
    request::Request,
    token::{Read, SelectorSet},
    view::ItemView,
    wire::Message,
};

pub(super) struct SharedScan {
    after: Position,
    /// The end of the log at the time of the scan.
    through: Position,
    keys: Vec<Vec<u8>>,
    prefixes: Vec<String>,
    changes: Vec<(String, Version)>,
}

impl SharedScan {
    /// Scans for the reads in `messages` that have the cursor of the first one. Returns `None` if
    /// nothing would share the scan, or nothing follows the cursor.
    pub fn run<'a>(log: &mut dyn ItemView, messages: impl Iterator<Item = &'a Message>) -> Result<Option<Self>> {
        let mut groups = messages
            .filter_map(|message| match message {
                Message::Request {
                    request: Request::Contract(contract::Request::Submit { submission, .. }), ..
                } => Some(&submission.reads.groups),
                _ => None,
            })
            .flatten()
            .peekable();
        let Some(after) = groups.peek().map(|(knowledge, _)| knowledge.cursor.position) else { return Ok(None) };
        let groups: Vec<&Vec<Read>> =
            groups.filter(|(knowledge, _)| knowledge.cursor.position == after).map(|(_, reads)| reads).collect();
        let through = log.get_knowledge()?.cursor.position;
        if groups.len() < 2 || after >= through {
            return Ok(None);
        }
        let selectors = SelectorSet::for_reads(groups.into_iter().flatten());
        let mut changes = Vec::new();
        log.scan_changes(after, &selectors, &mut |key, version| changes.push((key.to_owned(), version)))?;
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
        visit: &mut dyn FnMut(&str, Version),
    ) -> Position {
        let is_included = after == self.after
            && selectors.keys.iter().all(|key| self.keys.binary_search_by(|other| other[..].cmp(key)).is_ok())
            && selectors.prefixes.iter().all(|prefix| self.prefixes.iter().any(|other| other == prefix));
        if is_included {
            let changes = self.changes.iter().filter(|(key, _)| selectors.matches(key.as_bytes()));
            changes.for_each(|(key, version)| visit(key, *version));
        }
        if is_included { self.through } else { after }
    }
}
