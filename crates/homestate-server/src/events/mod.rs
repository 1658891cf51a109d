//! The event feed of every household, for the cloud service.
//!
//! A leader derives a round's events and proposes them with it, so every replica has the same
//! [event log](homestate_storage::EventLog). The node that a consumer calls asks each leader for the events of its
//! shards, and keeps no state: the cursor has an offset for each shard.

mod cursor;
mod leaders;
pub mod shard;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join_all, select_all},
};
use homestate_api::{
    EventPage, FeedEvent, ListEvents, convert_timeout, http::MemoryReservation, parse_json, resolve_limit,
};
use homestate_consensus::ShardId;
use homestate_storage::StoredEvent;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

pub(crate) use self::leaders::{FeedState, READ_PATH, WAIT_PATH, follow_progress, handle_read, handle_wait};
use self::{
    cursor::{FeedCursor, Partition},
    leaders::{NodeQuery, read_node, start_leader_lookup, wait_for_node},
    shard::ShardCursor,
};
use crate::{Node, NodeError, NodeId, NodeResult, archive::get_cluster_id};

/// How long a request that has nothing to return waits for an unavailable shard.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the reads of a waiting request while commits wake it that are not archived, or not in its partition.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(10);
/// An event with the longest names, in a leader's reply, in the page and as text.
const EVENT_BYTES: usize = 3 << 10;

enum ShardState {
    /// It has not been read, or has more events.
    Due,
    /// It had no more events at this version of its leader.
    Drained(NodeId, u64),
    Failed(NodeError),
}

struct ShardReader {
    shard: ShardId,
    /// `None` until its leader has named the end of its log, in a request without a cursor.
    cursor: Option<ShardCursor>,
    state: ShardState,
}

/// The page of one request.
struct PageBuilder {
    node: Arc<Node>,
    partition: Partition,
    /// In the order of [`Partition::list_shards`].
    readers: Vec<ShardReader>,
    events: Vec<FeedEvent>,
    limit: usize,
    is_reset: bool,
    /// Covers a full page during a read, and nothing during a wait.
    reservation: MemoryReservation,
}

pub(crate) async fn list_events(
    State(node): State<Arc<Node>>,
    Extension(reservation): Extension<MemoryReservation>,
    body: Bytes,
) -> homestate_api::Result<Json<EventPage>> {
    let request: ListEvents = parse_json(if body.is_empty() { b"{}" } else { &body })?;
    let (limit, wait) = (resolve_limit(request.limit)?, convert_timeout(request.wait_s.unwrap_or(0.0))?);
    let after = request.after.as_deref().map(FeedCursor::decode).transpose()?;
    let (partition, cluster) = (resolve_partition(&request, after.as_ref())?, get_cluster_id(&node).await?);
    let shard_count = node.consensus.get_cluster_map().shard_count;
    // Another cluster's offsets say nothing about this one, which a restore may have started.
    let is_reset = after.as_ref().is_some_and(|after| after.cluster != cluster);
    let cursors: Vec<_> = match after {
        None => partition.list_shards(shard_count).map(|_| None).collect(),
        Some(after) => after.shards.into_iter().filter(|_| !is_reset).map(Some).collect(),
    };
    let readers = partition.list_shards(u32::MAX).zip(cursors);
    let readers = readers.map(|(shard, cursor)| ShardReader { shard, cursor, state: ShardState::Due }).collect();
    let mut builder = PageBuilder { node, partition, readers, events: Vec::new(), limit, is_reset, reservation };
    builder.read_until_ready(wait).await?;
    let PageBuilder { readers, events, is_reset, .. } = builder;
    let has_more = readers.iter().any(|reader| !matches!(reader.state, ShardState::Drained(..)));
    let cursor = FeedCursor { cluster, partition, shards: readers.iter().filter_map(|reader| reader.cursor).collect() };
    Ok(Json(EventPage { events, cursor: cursor.encode(), has_more, reset: is_reset }))
}

/// A cursor supplies the partition that the request omits.
fn resolve_partition(request: &ListEvents, after: Option<&FeedCursor>) -> NodeResult<Partition> {
    let default = after.map_or(Partition { index: 0, count: 1 }, |after| after.partition);
    let partition =
        Partition::new(request.partition.unwrap_or(default.index), request.partition_count.unwrap_or(default.count))?;
    if after.is_some() && partition != default {
        return Err(NodeError::from_invalid_input(format!(
            "`after` is a cursor of partition {} of {}, and the request names partition {} of {}",
            default.index, default.count, partition.index, partition.count
        )));
    }
    if after.is_none() && request.partition.is_none() && partition.count > 1 {
        return Err(NodeError::from_invalid_input(format!(
            "partition_count is {}, so name a partition",
            partition.count
        )));
    }
    Ok(partition)
}

impl PageBuilder {
    /// Returns once the page has something to say, or after `wait`. An empty page would hide a shard that cannot be
    /// read, so that is an error.
    async fn read_until_ready(&mut self, wait: Duration) -> NodeResult<()> {
        let (wait_deadline, mut failure_deadline) = (Instant::now() + wait, None);
        loop {
            let read_at = Instant::now();
            self.add_new_shards();
            let result = self.reservation.reserve_bytes(self.limit * EVENT_BYTES).await;
            result.map_err(|error| NodeError::Unavailable(error.message))?;
            self.read_due_shards().await;
            self.reservation.shrink_to(self.events.len() * EVENT_BYTES);
            let has_cursors = self.readers.iter().all(|reader| reader.cursor.is_some());
            if has_cursors && (self.is_reset || !self.events.is_empty() || self.has_due_shard()) {
                return Ok(());
            }
            let error = self.readers.iter().find_map(|reader| match &reader.state {
                ShardState::Failed(error) => Some(error),
                _ => None,
            });
            failure_deadline = error.map(|_| failure_deadline.unwrap_or(wait_deadline.max(read_at + ELECTION_TIMEOUT)));
            let deadline = failure_deadline.unwrap_or(wait_deadline);
            if Instant::now() >= deadline {
                return error.cloned().map_or(Ok(()), Err);
            }
            if let Ok(leader) = timeout_at(deadline, self.wait_for_change()).await {
                for reader in &mut self.readers {
                    if !matches!(reader.state, ShardState::Drained(other, _) if Some(other) != leader) {
                        reader.state = ShardState::Due;
                    }
                }
                sleep_until(read_at + MIN_READ_INTERVAL).await;
            }
        }
    }

    fn add_new_shards(&mut self) {
        let shards = self.partition.list_shards(self.node.consensus.get_cluster_map().shard_count);
        let build_reader = |shard| ShardReader { shard, cursor: Some(ShardCursor::default()), state: ShardState::Due };
        self.readers.extend(shards.skip(self.readers.len()).map(build_reader));
    }

    fn has_due_shard(&self) -> bool {
        self.readers.iter().any(|reader| matches!(reader.state, ShardState::Due))
    }

    /// Divides the rest of the page among the leaders that may have events, until it is full or a pass adds none.
    async fn read_due_shards(&mut self) {
        loop {
            let (event_count, groups) = (self.events.len(), self.group_due_shards());
            let queries = Vec::from_iter(groups.iter().enumerate().map(|(number, (_, indexes))| NodeQuery {
                shards: indexes.iter().map(|index| (self.readers[*index].shard, self.readers[*index].cursor)).collect(),
                limit: (self.limit - event_count + number) / groups.len(),
            }));
            let reads = groups.iter().zip(&queries).map(|((leader, _), query)| read_node(&self.node, *leader, query));
            let replies = join_all(reads).await;
            let has_omitted_leader = queries.iter().any(|query| query.limit == 0);
            for ((leader, indexes), reply) in groups.into_iter().zip(replies) {
                let (version, pages) = match reply {
                    Ok(reply) => (reply.version, reply.pages),
                    Err(error) => (0, indexes.iter().map(|_| Err(error.clone())).collect()),
                };
                for (index, page) in indexes.into_iter().zip(pages) {
                    let reader = &mut self.readers[index];
                    reader.state = match page {
                        Ok(page) => {
                            (reader.cursor, self.is_reset) = (Some(page.cursor), self.is_reset || page.is_reset);
                            self.events.extend(page.events.into_iter().map(convert_event));
                            if page.has_more { ShardState::Due } else { ShardState::Drained(leader, version) }
                        }
                        Err(error) => {
                            start_leader_lookup(&self.node, reader.shard);
                            ShardState::Failed(error)
                        }
                    };
                }
            }
            let may_add_events = self.events.len() > event_count || has_omitted_leader;
            if self.events.len() == self.limit || !may_add_events || !self.has_due_shard() {
                return;
            }
        }
    }

    /// Returns each leader with the indexes of its due readers. The order is random, so that no backlog starves a shard.
    fn group_due_shards(&mut self) -> Vec<(NodeId, Vec<usize>)> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (index, reader) in self.readers.iter_mut().enumerate() {
            match (&reader.state, self.node.consensus.get_leader(reader.shard)) {
                (ShardState::Due, Some(leader)) => groups.entry(leader.node).or_default().push(index),
                (ShardState::Due, None) => {
                    start_leader_lookup(&self.node, reader.shard);
                    let cause = format!("shard {} has no reachable leader", reader.shard);
                    reader.state = ShardState::Failed(NodeError::Unavailable(cause));
                }
                _ => {}
            }
        }
        let mut groups = Vec::from_iter(groups);
        groups.shuffle(&mut rand::rng());
        groups.iter_mut().for_each(|(_, indexes)| indexes.shuffle(&mut rand::rng()));
        groups
    }

    /// Returns the leader whose shards are to be read again, or `None` if only the failed ones are.
    fn wait_for_change(&self) -> impl Future<Output = Option<NodeId>> + use<> {
        let (mut versions, mut interval) = (BTreeMap::new(), ELECTION_TIMEOUT);
        for reader in &self.readers {
            match reader.state {
                ShardState::Drained(leader, version) => {
                    versions
                        .entry(leader)
                        .and_modify(|other: &mut u64| *other = version.min(*other))
                        .or_insert(version);
                }
                _ => interval = ELECTION_POLL_INTERVAL,
            }
        }
        let waits = versions
            .into_iter()
            .map(|(leader, version)| wait_for_node(&self.node, leader, version).map(move |()| Some(leader)).boxed());
        let mut waits = Vec::from_iter(waits.chain([sleep(interval).map(|()| None).boxed()]));
        // A busy leader would otherwise always win.
        waits.shuffle(&mut rand::rng());
        select_all(waits).map(|(leader, ..)| leader)
    }
}

fn convert_event(StoredEvent { household, event, .. }: StoredEvent) -> FeedEvent {
    FeedEvent { event_type: event.event_type, household, action: event.action }
}
