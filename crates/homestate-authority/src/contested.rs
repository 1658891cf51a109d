//! Marks the cloud service's actions as contested. The marks that do not fit a round [continue](super::continuation).

use std::collections::BTreeMap;

use bytes::Bytes;
use homestate_core::{
    DeviceId, Error, Position, Result,
    batch::WriteHeader,
    contract::{self, ActionId, ContestedCause, ContestedWatches, LateWrites},
    encoding::{decode_positions, encode_positions},
    system::{self, SystemKey},
    token::{NEWER_READ_PREFIX, NewerReads, SelectorSet},
    view::ItemView,
};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::{overlay::Overlay, round::Evaluator};

const UNMARKED_KEY: &str = SystemKey::UnmarkedContested.get_key();
/// Release 0.3.0 described the commits of lost logs in these items.
const SEEN_COMMITS_PREFIX: &str = SystemKey::SeenCommits.get_prefix();
/// Even a full round marks this many actions. The record of one has about 20 KiB at most.
const MIN_CONTESTED_PER_ROUND: usize = 64;

/// The positions of their watches by cause, from [`encode_positions`], so an action takes a few bytes whatever its request id.
#[derive(Default, Serialize, Deserialize)]
struct UnmarkedActions(BTreeMap<ContestedCause, Bytes>);

impl system::SystemValue for UnmarkedActions {
    const FORMAT_VERSION: u8 = 2;

    fn decode_older(_version: u8, document: &[u8]) -> Result<Self> {
        Ok(Self([(ContestedCause::Unverifiable, postcard::from_bytes(document)?)].into()))
    }
}

pub(super) fn has_unmarked_actions(overlay: &mut Overlay<'_>) -> Result<bool> {
    Ok(!overlay.get_item(UNMARKED_KEY)?.is_absent())
}

impl Evaluator<'_> {
    /// Marks the actions of the cloud service and of signed-in members that the round's writes contest, and the old commits of
    /// any submitter that [`LateWrites`] do.
    pub fn mark_contested_actions(&mut self) -> Result<()> {
        let (overlay, watches) = (&mut self.overlay, &mut self.household.watches);
        let now_ms = overlay.now_ms;
        let user_keys = SelectorSet::for_user_keys();
        if !overlay.has_writes(&user_keys) {
            return Ok(());
        }
        let has_watches = watches.refresh(overlay, now_ms)?;
        // The uploads of a household that has never had a watch are not scanned.
        if !has_watches && !LateWrites::are_possible(overlay)? {
            return Ok(());
        }
        let mut oldest_reads = Vec::<(DeviceId, Position)>::new();
        overlay.visit_headers(&user_keys, |header| {
            match oldest_reads.iter_mut().rfind(|(id, _)| *id == header.device) {
                _ if header.is_purge() => {}
                Some((_, position)) => *position = header.read_position.min(*position),
                None => oldest_reads.push((header.device, header.read_position)),
            }
        });
        let late_writes = LateWrites::load(overlay, &oldest_reads)?;
        let oldest_read = oldest_reads.iter().map(|(_, position)| *position).min();
        let Some(oldest_read) = oldest_read.filter(|_| has_watches || late_writes.is_some()) else { return Ok(()) };
        let mut newer_reads = NewerReads::default();
        let declarations = SelectorSet::for_prefixes([NEWER_READ_PREFIX]);
        overlay.visit_headers(&declarations, |header| _ = newer_reads.add_declaration(header));
        let get_seen_position = newer_reads.resolve_positions(overlay)?;
        let visit_writes =
            |overlay: &Overlay<'_>, selectors: &SelectorSet<'_>, visit: &mut dyn FnMut(&WriteHeader<'_>)| {
                overlay.visit_headers(selectors, |header| match get_seen_position(header) {
                    read_position if read_position == header.read_position => visit(header),
                    read_position => visit(&WriteHeader { read_position, ..header.clone() }),
                })
            };
        let mut contested = watches.take_contested(overlay, oldest_read, now_ms, visit_writes)?;
        if let Some(mut late_writes) = late_writes {
            visit_writes(overlay, &user_keys, &mut |header| late_writes.add_write(header));
            contested.extend(late_writes.find_contested(overlay, now_ms)?);
        }
        if contested.is_empty() { Ok(()) } else { self.contest_actions(contested) }
    }

    /// Runs only in a round that writes anyway.
    pub fn clean_up_watches(&mut self) -> Result<()> {
        let (watches, now_ms) = (&mut self.household.watches, self.overlay.now_ms);
        if self.overlay.get_write_count() == 0 || !self.overlay.has_capacity() || !watches.is_cleanup_due(now_ms) {
            return Ok(());
        }
        let was_restored = self.household.recovery.was_restored();
        self.overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            if was_restored {
                let items = overlay.list_items(SEEN_COMMITS_PREFIX, None, usize::MAX)?;
                items.iter().try_for_each(|item| system::delete_value(overlay, &item.key))?;
            }
            watches.clean_up(overlay, now_ms)
        })
    }

    /// Marks the service's actions of `watches` and those that earlier rounds left, and stores those that do not fit.
    pub fn contest_actions(&mut self, watches: ContestedWatches) -> Result<()> {
        let stored: UnmarkedActions = system::read_first_value(&mut self.overlay, UNMARKED_KEY)?.unwrap_or_default();
        let (mut positions, mut action_ids) = (BTreeMap::<_, RoaringTreemap>::new(), BTreeMap::new());
        for (cause, encoded) in stored.0 {
            positions.insert(cause, decode_positions(&encoded)?);
        }
        let mut contesting_writes = BTreeMap::new();
        for (position, (id, cause, writes)) in watches {
            contesting_writes.insert(position, writes);
            positions.entry(cause).or_default().insert(position);
            action_ids.insert(position, id);
        }
        self.overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            let mut marked_count = 0;
            for (&cause, positions) in &mut positions {
                while (marked_count < MIN_CONTESTED_PER_ROUND || overlay.has_capacity())
                    && let Some(position) = positions.min()
                {
                    if !action_ids.contains_key(&position) {
                        read_action_ids(overlay, positions, &mut action_ids)?;
                    }
                    positions.remove(position);
                    if let Some(id) = action_ids.remove(&position) {
                        let writes = contesting_writes.remove(&position).unwrap_or_default();
                        contract::contest_action(overlay, &id, cause, writes)?;
                    }
                    marked_count += 1;
                }
            }
            Ok(())
        })?;
        positions.retain(|_, positions| !positions.is_empty());
        let unmarked = positions.iter().map(|(cause, positions)| (*cause, encode_positions(positions)));
        let value = (!positions.is_empty()).then(|| system::encode_value(&UnmarkedActions(unmarked.collect())));
        self.overlay.replace_authority_only_item(UNMARKED_KEY, value.transpose()?)
    }
}

/// Adds to `action_ids` those of the watches and action records at `positions` in the committed record that has the first of them.
fn read_action_ids(
    overlay: &mut Overlay<'_>,
    positions: &RoaringTreemap,
    action_ids: &mut BTreeMap<Position, ActionId>,
) -> Result<()> {
    let records = overlay.log.read_records(positions.min().unwrap_or_default().saturating_sub(1), 1)?;
    records.iter().try_for_each(|record| {
        record.visit_selected_writes::<Error>(
            |position, _| positions.contains(position),
            |position, entry, value| {
                // A decoding error would repeat in each round, and block the household.
                let id = ActionId::parse_key(entry.header.key).or_else(|| contract::decode_watched_id(value).ok());
                action_ids.extend(id.map(|id| (position, id)));
                Ok(())
            },
        )
    })
}
