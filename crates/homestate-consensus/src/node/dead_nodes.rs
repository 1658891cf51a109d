//! Marks silent nodes down, after which their replicas are rebuilt elsewhere.
//!
//! Any node reports a peer that has been silent for the repair delay. The metadata leader then monitors that *suspect*
//! itself, collects a report from every node, and applies the [repair policy](crate::repair_policy).

use std::collections::BTreeMap;

use super::context::Context;
use crate::{
    ClusterChange, ClusterMap, Error, NodeId, NodeReport, NodeState, RepairDeferral, Result,
    repair_policy::{ZONE_OUTAGE_DELAY_COUNT, check_capacity, check_domains},
};

/// The metadata leader marks a node down only after it has itself heard nothing for this many peer timeouts.
const VERIFICATION_TIMEOUT_COUNT: u64 = 4;
/// The time between a node's reports of its silent peers.
const REPORT_INTERVAL_MS: u64 = 10_000;
/// The reports of all nodes are collected again after this time.
const SURVEY_LIFETIME_MS: u64 = 5_000;

#[derive(Default)]
struct Suspect {
    monitored_until_ms: u64,
    /// With the time of the survey on which it was decided.
    deferral: Option<(u64, RepairDeferral)>,
}

pub(super) enum Readiness {
    /// The requester retries.
    Unverified,
    NeedsSurvey,
    Ready,
}

#[derive(Default)]
pub(super) struct DeadNodes {
    suspects: BTreeMap<NodeId, Suspect>,
    /// The reports of all nodes that are up, with the time of their collection.
    survey: Option<(u64, BTreeMap<NodeId, NodeReport>)>,
    next_report_ms: u64,
}

impl DeadNodes {
    pub fn iter_suspects(&self) -> impl Iterator<Item = NodeId> {
        self.suspects.keys().copied()
    }

    pub fn list_deferrals(&self) -> BTreeMap<NodeId, RepairDeferral> {
        self.suspects.iter().filter_map(|(node, suspect)| Some((*node, suspect.deferral.clone()?.1))).collect()
    }

    /// Returns the reports of a collection that has ended at `min_time_ms` or later.
    pub fn get_survey(&self, min_time_ms: u64) -> Option<&BTreeMap<NodeId, NodeReport>> {
        self.survey.as_ref().filter(|(time_ms, _)| *time_ms >= min_time_ms).map(|(_, reports)| reports)
    }

    /// Returns the peers for which this node must now request [`ClusterChange::MarkDown`].
    pub fn tick(&mut self, context: &mut Context) -> Vec<NodeId> {
        let (now_ms, delay_ms, map) = (context.get_now_ms(), context.options.repair_delay_ms, &context.map);
        let expired = self.suspects.extract_if(.., |_, suspect| now_ms >= suspect.monitored_until_ms);
        context.has_membership_change |= expired.count() > 0;
        self.survey.take_if(|(time_ms, _)| now_ms - *time_ms > SURVEY_LIFETIME_MS);
        let peers = context.peers.table.iter().filter(|(_, peer)| peer.is_monitored() && peer.silence_ms >= delay_ms);
        let is_active = |node: &NodeId| map.get_node_state(*node) == Some(NodeState::Active);
        let silent_peers = Vec::from_iter(peers.map(|(node, _)| *node).filter(is_active));
        let count_active = || map.nodes.values().filter(|record| record.state == NodeState::Active).count();
        if silent_peers.is_empty()
            || now_ms < self.next_report_ms
            || count_active() <= usize::from(map.replication_factor)
        {
            return Vec::new();
        }
        self.next_report_ms = now_ms + REPORT_INTERVAL_MS;
        silent_peers
    }

    /// On the metadata leader: a node has reported `node` as silent.
    pub fn add_suspect(&mut self, node: NodeId, context: &mut Context) -> Readiness {
        context.has_membership_change |= !self.suspects.contains_key(&node);
        self.suspects.entry(node).or_default().monitored_until_ms = context.get_now_ms() + 3 * REPORT_INTERVAL_MS;
        let timeout_ms = VERIFICATION_TIMEOUT_COUNT * context.options.peer_timeout_ms;
        match context.peers.table.get(&node) {
            Some(peer) if peer.is_monitored() && peer.silence_ms >= timeout_ms => match self.survey {
                Some(_) => Readiness::Ready,
                None => Readiness::NeedsSurvey,
            },
            _ => Readiness::Unverified,
        }
    }

    pub fn record_survey(&mut self, reports: BTreeMap<NodeId, NodeReport>, now_ms: u64) {
        self.survey = Some((now_ms, reports));
    }

    /// On the metadata leader: fails unless `node` may be marked down in `map`, which has the changes that precede it.
    pub fn check_repair(&mut self, node: NodeId, map: &ClusterMap, context: &Context) -> Result<()> {
        let refuse = |reason: &dyn ToString| {
            Err(Error::InvalidChange(format!("node {node} stays active: {}", reason.to_string())))
        };
        if map.get_node_state(node) != Some(NodeState::Active) {
            return Ok(());
        }
        let Some(((survey_ms, reports), suspect)) = self.survey.as_ref().zip(self.suspects.get_mut(&node)) else {
            return refuse(&"the reports of the other nodes have expired");
        };
        if let Some((_, deferral)) = suspect.deferral.as_ref().filter(|(time_ms, _)| time_ms == survey_ms) {
            return refuse(deferral);
        }
        let silence_ms = context.peers.table.get(&node).map_or(0, |peer| peer.silence_ms);
        let is_long_outage = silence_ms >= ZONE_OUTAGE_DELAY_COUNT.saturating_mul(context.options.repair_delay_ms);
        let mut result = match map.find_dependent_placement(node, None) {
            Some(placement) => Err(RepairDeferral::NoSpareNode { placement }),
            None if is_long_outage => Ok(()),
            None => check_domains(map, node, reports),
        };
        if result.is_ok() {
            let mut next_map = map.clone();
            next_map.change_fields(&ClusterChange::MarkDown(node))?;
            next_map.update_layout(&context.map);
            result = check_capacity(&next_map, reports);
        }
        let previous = std::mem::replace(&mut suspect.deferral, result.err().map(|deferral| (*survey_ms, deferral)));
        let Some((_, deferral)) = &suspect.deferral else { return Ok(()) };
        if previous.is_none() {
            tracing::warn!(node, reason = %deferral, "not rebuilding the replicas of a silent node");
        }
        refuse(deferral)
    }
}
