//! Orders the operator's changes to the cluster map, so that no late copy of one undoes a later one.
//!
//! A command names the map version on which its sender decided. It applies only if no other command has changed its
//! *subject* since. A command counts as a change even if the value stays the same.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterChange, ClusterMap, Error, LEADER_ZONES_RECORD, NodeId, Result, ShardId};

const COMMANDS_RECORD: &str = "last_commands";

/// Fixed by the sender of a command, and the same in each copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandId {
    /// Random.
    pub id: u64,
    /// Of a map that the metadata group confirmed after the command began.
    pub map_version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Subject {
    Record(String),
    Node(NodeId),
    /// One subject for all nodes, because the quorum check of one revocation depends on the others.
    Revocations,
    LeaderZones,
    Shard(ShardId),
}

impl Subject {
    fn from_record(key: &str) -> Self {
        if key == LEADER_ZONES_RECORD { Self::LeaderZones } else { Self::Record(key.to_owned()) }
    }

    /// `None` for a change that no later one can reverse.
    fn from_change(change: &ClusterChange) -> Option<Self> {
        match change {
            ClusterChange::SetRecord { key, .. } => Some(Self::from_record(key)),
            ClusterChange::SetRecords(records) => records.first().map(|(key, _)| Self::from_record(key)),
            ClusterChange::AddNode(info) => Some(Self::Node(info.id)),
            ClusterChange::DrainNode(node) => Some(Self::Node(*node)),
            ClusterChange::RevokeNode(_) => Some(Self::Revocations),
            ClusterChange::SetLeaderZones(_) => Some(Self::LeaderZones),
            ClusterChange::PinShard(shard, _) => Some(Self::Shard(*shard)),
            _ => None,
        }
    }
}

impl ClusterMap {
    /// Returns the version of the map in which a command last set the record `key`.
    pub fn get_command_version(&self, key: &str) -> Option<u64> {
        let last_commands: BTreeMap<Subject, CommandId> = self.read_record(COMMANDS_RECORD);
        last_commands.get(&Subject::from_record(key)).map(|command| command.map_version)
    }

    /// `version` is still that of the previous map.
    pub(crate) fn apply_command(&mut self, command: CommandId, change: &ClusterChange) -> Result<()> {
        let Some(subject) = Subject::from_change(change) else { return self.change_fields(change) };
        // Here `map_version` is that of the first map with the command.
        let mut last_commands: BTreeMap<Subject, CommandId> = self.read_record(COMMANDS_RECORD);
        if last_commands.get(&subject).is_some_and(|last| last.id == command.id) {
            return Ok(());
        }
        let records = if let ClusterChange::SetRecords(records) = change { &records[..] } else { &[] };
        let mut subjects = records.iter().map(|(key, _)| Subject::from_record(key)).chain([subject.clone()]);
        if subjects
            .any(|subject| last_commands.get(&subject).is_some_and(|last| last.map_version > command.map_version))
        {
            return Err(Error::InvalidChange(format!(
                "another command has changed this setting since map version {}; check `cluster status`, and repeat the \
                 command if it is still needed",
                command.map_version
            )));
        }
        self.change_fields(change)?;
        last_commands.insert(subject, CommandId { id: command.id, map_version: self.version + 1 });
        last_commands.retain(|subject, _| !matches!(subject, Subject::Node(node) if !self.nodes.contains_key(node)));
        self.write_record(COMMANDS_RECORD, &last_commands);
        Ok(())
    }
}
