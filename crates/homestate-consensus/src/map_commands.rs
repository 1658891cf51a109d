//! Orders the operator's changes to the cluster map, so that no late copy of one undoes a later one.
//!
//! A command names the map version on which its sender decided. It applies only if no other command has changed its
//! *subject* since. A command counts as a change even if the value stays the same.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterChange, ClusterMap, Error, NodeId, Result, ShardId};

pub(crate) const COMMANDS_RECORD: &str = "last_commands";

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
    /// `None` for a change that no later one can reverse.
    fn from_change(change: &ClusterChange) -> Option<Self> {
        match change {
            ClusterChange::SetRecord { key, .. } => Some(Self::Record(key.clone())),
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
        last_commands.get(&Subject::Record(key.to_owned())).map(|command| command.map_version)
    }

    /// `version` is still that of the previous map.
    pub(crate) fn apply_command(&mut self, command: CommandId, change: &ClusterChange) -> Result<()> {
        let Some(subject) = Subject::from_change(change) else { return self.change_fields(change) };
        // Here `map_version` is that of the first map with the command.
        let mut last_commands: BTreeMap<Subject, CommandId> = self.read_record(COMMANDS_RECORD);
        match last_commands.get(&subject) {
            Some(last) if last.id == command.id => return Ok(()),
            Some(last) if last.map_version > command.map_version => {
                return Err(Error::InvalidChange(format!(
                    "another command has changed this setting since map version {}; check `cluster status`, and repeat \
                     the command if it is still needed",
                    command.map_version
                )));
            }
            _ => self.change_fields(change)?,
        }
        last_commands.insert(subject, CommandId { id: command.id, map_version: self.version + 1 });
        last_commands.retain(|subject, _| !matches!(subject, Subject::Node(node) if !self.nodes.contains_key(node)));
        self.write_record(COMMANDS_RECORD, &last_commands);
        Ok(())
    }
}
