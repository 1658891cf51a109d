//! Proposals and read barriers on a leader.
//!
//! An interactive proposal enters the log at the next flush. Bulk proposals wait for a budget that all groups of
//! the node share, which bounds the bytes ahead of an interactive entry in the log, the sockets and the WAL.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{LogEntry, LogPosition, Message, Reply, RequestId, context::Context, replica::Replica, replicas::Replicas};
use crate::{Error, Leader, METADATA_SHARD, Priority, ReplicaId, Result, ShardId, options::MAX_ENTRY_BYTES};

/// The proposals and barriers that one shard may have outstanding.
const MAX_REQUEST_COUNT: usize = 1 << 16;

struct Proposal {
    /// `None` for a proposal of the node's own.
    request_id: Option<RequestId>,
    data: Bytes,
    is_bulk: bool,
}

struct Appended {
    request_id: Option<RequestId>,
    index: u64,
    length: usize,
    is_bulk: bool,
}

struct Barrier {
    request_id: RequestId,
    round: u64,
    commit_index: u64,
}

#[derive(Default)]
pub(super) struct Requests {
    /// The proposals and barriers that were ever queued.
    pub total_count: u64,
    admitted: Vec<Proposal>,
    waiting_bulk: VecDeque<Proposal>,
    appended: VecDeque<Appended>,
    /// The payload bytes in the three queues above.
    total_bytes: usize,
    /// The bulk bytes in `admitted` and `appended`.
    bulk_bytes: usize,
    barriers: VecDeque<Barrier>,
    /// A barrier waits for a round that was sent after it arrived.
    sent_round: u64,
    pub confirmed_round: u64,
}

impl Requests {
    pub fn has_barriers(&self) -> bool {
        !self.barriers.is_empty()
    }

    pub fn has_proposals(&self) -> bool {
        self.total_bytes > 0
    }

    fn count_requests(&self) -> usize {
        self.admitted.len() + self.waiting_bulk.len() + self.appended.len() + self.barriers.len()
    }

    pub fn fail_all(self, shard: ShardId, context: &mut Context) {
        context.bulk.charges.retain(|charge| charge.shard != shard);
        for request_id in self.appended.iter().filter_map(|appended| appended.request_id) {
            context.reply(request_id, Err(Error::OutcomeUnknown { shard }));
        }
        let proposals = self.admitted.iter().chain(&self.waiting_bulk).filter_map(|proposal| proposal.request_id);
        for request_id in proposals.chain(self.barriers.iter().map(|barrier| barrier.request_id)) {
            context.reply(request_id, Err(Error::NotLeader { shard }));
        }
    }
}

struct Charge {
    shard: ShardId,
    request_id: Option<RequestId>,
    length: usize,
    expiry_ms: u64,
}

#[derive(Default)]
pub(super) struct BulkBudget {
    /// Uncommitted bulk entries. A charge expires, so that a group without a quorum cannot block the others.
    charges: Vec<Charge>,
    /// The shards with waiting bulk proposals, in round-robin order.
    waiting_shards: VecDeque<ShardId>,
}

/// Whether a quorum has acknowledged in this term with no later map than this leader's. So every leader that is
/// elected after a quorum has got a map acts on that map. The metadata leader has each map from its log.
fn has_quorum_map(leader: &Replica, context: &Context) -> bool {
    let has_no_later_map = |voter: ReplicaId| {
        leader.raft.get_progress(voter).is_some_and(|progress| progress.matched_index > 0)
            && context.peers.get_header(voter.get_node()).map_version <= context.map.version
    };
    leader.shard == METADATA_SHARD
        || leader.get_counted_membership().has_quorum(|voter| voter == leader.id || has_no_later_map(voter))
}

impl Replicas {
    pub fn admit_bulk_proposals(&mut self, context: &mut Context) {
        if context.bulk.waiting_shards.is_empty() || context.health.is_backlogged {
            return;
        }
        let (now_ms, max_bytes) = (context.get_now_ms(), context.options.max_bulk_bytes);
        let fits = |used_bytes: usize, length: usize| used_bytes == 0 || used_bytes + length <= max_bytes;
        let BulkBudget { charges, waiting_shards } = &mut context.bulk;
        charges.retain(|charge| charge.expiry_ms > now_ms);
        let mut index = 0;
        while let Some(&shard) = waiting_shards.get(index) {
            let leadership = self.get_mut(&shard).and_then(|replica| replica.leadership.as_mut());
            let Some(requests) = leadership.map(|leader| &mut leader.requests).filter(|r| !r.waiting_bulk.is_empty())
            else {
                waiting_shards.remove(index);
                continue;
            };
            let (request_id, length) = (requests.waiting_bulk[0].request_id, requests.waiting_bulk[0].data.len());
            if !fits(requests.bulk_bytes, length) {
                index += 1;
                continue;
            }
            if !fits(charges.iter().map(|charge| charge.length).sum(), length) {
                break;
            }
            charges.push(Charge { shard, request_id, length, expiry_ms: now_ms + context.options.tick_interval_ms });
            requests.bulk_bytes += length;
            requests.admitted.extend(requests.waiting_bulk.pop_front());
            waiting_shards.remove(index);
            waiting_shards.push_back(shard);
            self.dirty_shards.insert(shard);
        }
    }
}

impl Replica {
    fn get_requests(&mut self, term: u64) -> Result<&mut Requests> {
        let shard = self.shard;
        let leadership =
            self.leadership.as_mut().filter(|leader| leader.term == term && leader.ready_since_ms.is_some());
        let requests = &mut leadership.ok_or(Error::NotLeader { shard })?.requests;
        if requests.count_requests() < MAX_REQUEST_COUNT { Ok(requests) } else { Err(Error::Overloaded { shard }) }
    }

    pub fn queue_proposal(
        &mut self,
        request_id: Option<RequestId>,
        term: u64,
        data: Bytes,
        priority: Priority,
        context: &mut Context,
    ) -> Result<()> {
        let (shard, length) = (self.shard, data.len());
        if !(1..=MAX_ENTRY_BYTES).contains(&length) {
            return Err(Error::InvalidEntryLength { length, limit: MAX_ENTRY_BYTES });
        }
        let is_log_full = self.leadership.as_ref().is_some_and(|leadership| leadership.is_log_full);
        let requests = self.get_requests(term)?;
        let is_bulk = priority == Priority::Bulk;
        // Interactive proposals have headroom above the limit for bulk.
        let limit = context.options.max_queued_bytes.saturating_add(if is_bulk { 0 } else { MAX_ENTRY_BYTES });
        if is_log_full || requests.total_bytes > 0 && requests.total_bytes + length > limit {
            return Err(Error::Overloaded { shard });
        }
        requests.total_bytes += length;
        requests.total_count += 1;
        let proposal = Proposal { request_id, data, is_bulk };
        if !is_bulk {
            requests.admitted.push(proposal);
            return Ok(());
        }
        requests.waiting_bulk.push_back(proposal);
        if !context.bulk.waiting_shards.contains(&shard) {
            context.bulk.waiting_shards.push_back(shard);
        }
        Ok(())
    }

    pub fn queue_barrier(&mut self, request_id: RequestId, term: u64) -> Result<()> {
        let commit_index = self.raft.get_commit_index();
        let requests = self.get_requests(term)?;
        requests.total_count += 1;
        requests.barriers.push_back(Barrier { request_id, round: requests.sent_round + 1, commit_index });
        Ok(())
    }

    /// Appends the admitted proposals, and starts one round for all new barriers.
    pub fn submit_requests(&mut self, context: &mut Context) {
        // No entry follows a voter change until that is applied. So every replica that holds an entry which was
        // committed by the new voters knows that they are the voters, and recovery can rely on its log.
        let is_changing_membership = self.raft.has_pending_membership();
        let Some(leadership) = &mut self.leadership else { return };
        let requests = &mut leadership.requests;
        if !requests.admitted.is_empty() && !is_changing_membership && leadership.transfer.is_none() {
            let LogPosition { term, index: first_index } = self.raft.get_next_position();
            requests.admitted.sort_by_key(|proposal| proposal.is_bulk);
            let entries = requests.admitted.drain(..).zip(first_index..).map(|(proposal, index)| {
                let Proposal { request_id, data, is_bulk } = proposal;
                requests.appended.push_back(Appended { request_id, index, length: data.len(), is_bulk });
                LogEntry { position: LogPosition { term, index }, is_membership: false, data }
            });
            self.raft.append_entries(entries.collect());
        }
        if requests.barriers.back().is_some_and(|barrier| barrier.round > requests.sent_round) {
            requests.sent_round += 1;
            self.retransmit_barrier(context);
        }
    }

    pub fn retransmit_barrier(&self, context: &mut Context) {
        let Some(leadership) = self.leadership.as_ref().filter(|leader| leader.requests.has_barriers()) else { return };
        let (shard, term, round) = (self.shard, leadership.term, leadership.requests.sent_round);
        for (&replica, follower) in &self.followers.by_id {
            let is_needed = follower.confirmed_round < round && self.membership.voters.contains(&replica);
            if is_needed && context.peers.is_reachable(replica.get_node()) {
                context.send(replica.get_node(), Message::ConfirmRequest { shard, replica, term, round });
            }
        }
    }

    /// Announces a leader that has become ready, and answers the requests that are complete.
    pub fn complete_requests(&mut self, context: &mut Context) {
        let is_unready = self.leadership.as_ref().is_some_and(|leadership| leadership.ready_since_ms.is_none());
        let becomes_ready =
            is_unready && !self.is_witness && self.raft.has_applied_in_term() && has_quorum_map(self, context);
        let Some(leadership) = &mut self.leadership else { return };
        if becomes_ready {
            leadership.ready_since_ms = Some(context.get_now_ms());
            context.has_leadership_change = true;
            context.follow_median_clock(true);
            context.set_leader(self.shard, Some(Leader { node: context.node, term: leadership.term }));
        }
        let requests = &mut leadership.requests;
        while let Some(appended) = requests.appended.pop_front_if(|appended| appended.index <= self.applied_index) {
            requests.total_bytes -= appended.length;
            if appended.is_bulk {
                requests.bulk_bytes -= appended.length;
                context.bulk.charges.retain(|charge| charge.request_id != appended.request_id);
            }
            if let Some(request_id) = appended.request_id {
                context.reply(request_id, Ok(Reply::Index(appended.index)));
            }
        }
        let is_complete = |barrier: &mut Barrier| {
            let has_confirmed = |voter: ReplicaId| {
                self.followers.by_id.get(&voter).map_or(voter == self.id, |peer| peer.confirmed_round >= barrier.round)
            };
            barrier.commit_index <= self.applied_index && self.membership.has_quorum(has_confirmed)
        };
        while let Some(barrier) = requests.barriers.pop_front_if(is_complete) {
            requests.confirmed_round = barrier.round;
            context.reply(barrier.request_id, Ok(Reply::Done));
        }
    }
}
