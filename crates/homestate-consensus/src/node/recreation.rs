//! Recreates a group that has lost its quorum for good, at the operator's request.
//!
//! This node becomes the only voter, with its own log or an empty one, so committed entries may be lost and
//! uncommitted ones kept. The caller's first entry tells the state machine so before anything else can be proposed. The
//! group then grows to its placement as usual, and a former member that returns learns that it was removed.
//!
//! That needs a term and a membership version above the former members'. The map holds the highest that any group has
//! reported, which covers the earlier recreations that this node has missed.

use bytes::Bytes;

use super::{
    LogEntry, LogPosition, Membership, Node, ReplicaRecord, context::Context, durable::encode_payload,
    recovery::Recovery, replica::Replica, replicas::Replicas,
};
use crate::{ClusterChange, ClusterMap, Error, METADATA_SHARD, ReplicaId, Result, ShardId};

/// How far the lost replicas' terms and membership versions may be ahead of those that this node knows.
const UNKNOWN_CHANGE_COUNT: u32 = 1 << 12;

/// It starts from the last map in the log, which the lost replicas may have committed.
fn build_recreated_map(replica: &Replica, context: &mut Context) -> ClusterMap {
    let entries = (replica.applied_index + 1..=replica.raft.get_last_index())
        .map(|index| replica.raft.get_log().get_unapplied_entry(index));
    let mut logged_maps = entries
        .filter(|(is_membership, _)| !is_membership)
        .filter_map(|(_, data)| postcard::from_bytes::<ClusterMap>(&data).ok());
    let latest = logged_maps.rfind(|map| map.is_successor_of(&context.map, context.node));
    let mut map = latest.unwrap_or_else(|| ClusterMap::clone(&context.map));
    map.add_incarnation(context.generate_nonce(), replica.get_term());
    map.mark_registrations_lost();
    map.raise_group_counters(replica.get_term(), replica.membership.version);
    map
}

impl Replicas {
    /// Keeps the map's counters within [`UNKNOWN_CHANGE_COUNT`] of those of each group that this node leads.
    pub fn build_group_counters_change(&self, context: &Context) -> Option<ClusterChange> {
        let led = || self.values().filter(|replica| replica.is_ready_leader());
        let term = led().map(Replica::get_term).max()?;
        let membership_version = led().map(|replica| replica.membership.version).max()?;
        let (reported_term, reported_version) = context.map.get_group_counters();
        let unreported_count =
            term.saturating_sub(reported_term).max(membership_version.saturating_sub(reported_version).into());
        (unreported_count >= u64::from(UNKNOWN_CHANGE_COUNT / 2))
            .then_some(ClusterChange::RaiseGroupCounters { term, membership_version })
    }
}

impl Node {
    /// `first_entry` is ignored for the metadata group, which continues from this node's map as a new incarnation.
    pub(super) fn recreate_group(&mut self, shard: ShardId, first_entry: Bytes) -> Result<()> {
        if !self.context.map.contains_shard(shard) {
            return Err(Error::UnknownShard { shard });
        }
        self.context.check_no_foreign_member()?;
        // A witness has no state to continue from. Each node has the metadata group's state.
        let replica = self.replicas.get(&shard).filter(|replica| shard == METADATA_SHARD || !replica.is_witness);
        if replica.is_none() {
            let map = &self.context.map;
            map.check_node_allowed(map.get_placements().get_rule(shard), shard, self.context.node)?;
        }
        let has_unusable_data = replica.is_some_and(|replica| !replica.has_usable_state())
            || replica.is_none()
                && (self.replicas.orphans.contains(&shard) || self.replicas.pending_removals.contains_key(&shard))
            || self.snapshot_receiver.is_receiving(shard);
        if has_unusable_data {
            return Err(Error::InvalidChange(format!("this node's copy of shard {shard} is damaged or incomplete")));
        }
        // The map may have lost a report with the metadata group, so the clocks give a lower bound too.
        let cluster_time_ms = self.context.clock.get_time_ms(self.context.get_now_ms());
        let wall_ms = self.context.time.wall_ms.max(cluster_time_ms.unwrap_or(0));
        let (reported_term, reported_version) = self.context.map.get_group_counters();
        let term =
            wall_ms.max(self.replicas.get_local_term(shard).max(reported_term) + u64::from(UNKNOWN_CHANGE_COUNT));
        let known_membership = self.replicas.get(&shard).map(|replica| &replica.membership);
        let known_membership =
            known_membership.or(self.replicas.tombstones.get(&shard).map(|tombstone| &tombstone.membership));
        let version =
            known_membership.map_or(0, |membership| membership.version).max(reported_version) + UNKNOWN_CHANGE_COUNT;
        let version = version.max((wall_ms / 1_000).min(u64::from(u32::MAX - (1 << 24))) as u32);
        if replica.is_none() {
            let id = ReplicaId::new(self.context.node, version);
            let record = ReplicaRecord {
                replica: id,
                term,
                vote: 0,
                commit_index: 0,
                truncated: LogPosition::default(),
                membership: Membership { version, voters: vec![id], ..Membership::new(&[]) },
            };
            self.replicas
                .update(shard, &mut self.context, |witness, context| witness.step_down(witness.get_term(), context));
            self.replicas.tombstones.remove(&shard);
            self.bootstraps.by_shard.remove(&shard);
            self.replicas.insert(shard, Replica::create(shard, record, &mut self.context));
        }
        tracing::warn!(shard, term, "recreating the group with this node as its only voter");
        self.replicas.update(shard, &mut self.context, |replica, context| {
            replica.become_sole_voter(term, version, first_entry, context)
        });
        Ok(())
    }
}

impl Replica {
    /// The membership and `first_entry` go to the WAL in one operation.
    fn become_sole_voter(&mut self, term: u64, version: u32, first_entry: Bytes, context: &mut Context) {
        self.step_down(term, context);
        let position = self.membership.position;
        let membership = Membership { version, position, voters: vec![self.id], ..Membership::new(&[]) };
        self.raft.change_members(&self.membership, &membership);
        (self.membership, self.is_witness) = (membership, false);
        let position = self.raft.get_next_position();
        let data = if self.shard == METADATA_SHARD {
            encode_payload(&build_recreated_map(self, context))
        } else {
            first_entry
        };
        self.raft.force_entry(LogEntry { position, is_membership: false, data });
        (self.needs_write, context.has_membership_change) = (true, true);
        // The replies of the former members, and the log floor that they set, no longer count.
        self.recovery = Recovery::new(context);
        self.recovery.is_recreated = true;
        self.tick_recovery(context);
    }
}
