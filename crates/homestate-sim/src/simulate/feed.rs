//! A consumer of a cluster's event feed. It reads from any node that believes that it leads, deposed ones included.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, ensure};
use homestate_consensus::{NodeId, ShardId};
use homestate_core::{
    HouseholdId,
    contract::{self, ActionId},
    events::{ActionProgress, EventType},
};
use homestate_server::events::shard::{ShardCursor, ShardRead, read_shard};

use super::{cluster::Cluster, storage::get_storage};

#[derive(Default)]
pub struct FeedConsumer {
    cursors: BTreeMap<ShardId, ShardCursor>,
    /// By household, the index of the next event in its reference.
    next_indexes: BTreeMap<HouseholdId, usize>,
    /// The households that have had no event since a reset of their shard.
    reset_households: BTreeSet<HouseholdId>,
    /// Chooses the node and the limit.
    poll_count: usize,
    pub event_count: u64,
}

impl Cluster {
    /// Reads a page of each shard, and checks it against the committed entries and the archive.
    pub fn poll_feed(&mut self) -> Result<()> {
        self.feed.poll_count += 1;
        for shard in Vec::from_iter(self.reference.applied_counts.keys().copied()) {
            let nodes = self.list_serving_nodes(shard);
            if let Some(&node) = nodes.get(self.feed.poll_count % nodes.len().max(1)) {
                self.read_feed_page(node, shard, self.feed.poll_count % 7)?;
            }
        }
        Ok(())
    }

    /// Returns whether more events are ready.
    fn read_feed_page(&mut self, node: NodeId, shard: ShardId, limit: usize) -> Result<bool> {
        let Some(storage) = get_storage(&self.world, node) else { return Ok(false) };
        let cursor = self.feed.cursors.get(&shard).copied().unwrap_or_default();
        let get_archived_position = |household| self.get_archive_progress(household).get_position();
        let page = match read_shard(&storage, shard, Some(cursor), (limit, false), get_archived_position) {
            Ok(ShardRead::Page(page)) => page,
            Ok(ShardRead::Behind | ShardRead::NotServing) => return Ok(false),
            Err(_) if self.may_be_unreadable(node) => return Ok(false),
            Err(error) => return Err(error).context("cannot read the event feed"),
        };
        self.update_reference()?;
        if page.is_reset {
            ensure!(self.reference.event_days[&shard].len() > 2, "shard {shard} has lost events within a day");
            self.feed.reset_households.extend(self.reference.households.keys().filter(|id| id.shard == shard));
        }
        for stored in page.events {
            let (household, position) = (stored.household, stored.position);
            let archived_position = self.get_archive_progress(household).get_position();
            ensure!(position <= archived_position, "the feed shows {stored:?}, which is not archived");
            let expected = &self.reference.households[&household].events;
            let index = self.feed.next_indexes.entry(household).or_default();
            if self.feed.reset_households.remove(&household) {
                *index = expected.partition_point(|(other, _)| *other < position);
            }
            let (actual, expected) = ((position, stored.event), expected.get(*index));
            ensure!(Some(&actual) == expected, "the feed of {household} shows {actual:?}, expected {expected:?}");
            (*index, self.feed.event_count) = (*index + 1, self.feed.event_count + 1);
        }
        self.feed.cursors.insert(shard, page.cursor);
        Ok(page.has_more)
    }

    /// Reads the feed of a settled cluster to its end. It must have shown every archived event, and the events must
    /// lead to each action's status.
    pub fn check_feed(&mut self) -> Result<()> {
        self.update_reference()?;
        self.world.machines.values().for_each(|machine| machine.disk.file_system.set_descriptors_exhausted(false));
        for shard in Vec::from_iter(self.reference.applied_counts.keys().copied()) {
            while self.read_feed_page(self.world.get_leader(shard).node, shard, 100)? {}
        }
        for household in Vec::from_iter(self.reference.households.keys().copied()) {
            let is_archived = |id: &HouseholdId| {
                let last_position = self.reference.households[id].events.last().map_or(0, |(position, _)| *position);
                id.shard != household.shard || last_position <= self.get_archive_progress(*id).get_position()
            };
            let is_complete =
                self.reference.households.keys().all(is_archived) && !self.feed.reset_households.contains(&household);
            let log = self.reference.households.get_mut(&household).expect("listed above");
            let (shown_count, event_count) =
                (self.feed.next_indexes.get(&household).map_or(0, |index| *index), log.events.len());
            ensure!(
                log.is_deleted || !is_complete || shown_count == event_count,
                "the feed of {household} shows {shown_count} of {event_count} events"
            );
            let mut last_events = BTreeMap::new();
            for (_, event) in log.events.iter().filter(|(_, event)| event.event_type != EventType::HouseholdChanged) {
                let progress = event.action.clone().context("an action's event has no status")?;
                last_events.insert(ActionId::new(&progress.request_id, progress.device), progress);
            }
            // A restored cluster has no events of the actions that it was loaded with, and its reports retire records.
            for status in
                contract::list_actions(&mut log.log, None, usize::MAX)?.iter().filter(|_| self.generation == 0)
            {
                let id = ActionId::new(&status.request_id, status.device);
                if homestate_core::scope::ScopeId::from_name(&id.request_id).is_some() {
                    ensure!(!last_events.contains_key(&id), "the feed shows the private action {id:?}");
                    continue;
                }
                let summarize = |progress: &ActionProgress| (progress.state, progress.outcome, progress.contested);
                let (actual, expected) = (last_events.get(&id).map(summarize), summarize(&status.clone().into()));
                ensure!(actual == Some(expected), "the events of {id:?} end at {actual:?}, expected {expected:?}");
            }
        }
        Ok(())
    }
}
