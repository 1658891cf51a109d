//! Lets the Raft simulation run the node's state machine.

use homestate_consensus::{ShardId, simulation::SimulatedStateMachine};

use crate::state_machine::StorageStateMachine;

impl SimulatedStateMachine for StorageStateMachine {
    fn get_applied_index(&self, shard: ShardId) -> u64 {
        self.storage.get_applied_index(shard)
    }
}
