//! The named callers of a daemon, each with the memory of its own reads, and the writes that are not anonymous.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
};

use homestate::Caller;
use homestate_core::Version;
use parking_lot::Mutex;

use crate::{Error, Result};

const MAX_CALLER_COUNT: usize = 64;
const MAX_NAME_BYTES: usize = 128;
const MAX_READS_PER_CALLER: usize = 16_384;
const MAX_IDENTIFIED_WRITES: usize = 16_384;

/// The least recently used first.
#[derive(Default)]
pub(super) struct Callers(Mutex<VecDeque<(Vec<u8>, Arc<Caller>)>>);

impl Callers {
    pub fn get_or_create(&self, name: &[u8]) -> Result<Arc<Caller>> {
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            let length = name.len();
            return Err(Error::invalid_input(format!(
                "the caller's name has {length} bytes; it must have 1 to {MAX_NAME_BYTES}"
            )));
        }
        let mut callers = self.0.lock();
        let known = callers.iter().position(|(other, _)| other == name).and_then(|index| callers.remove(index));
        let (name, caller) =
            known.unwrap_or_else(|| (name.to_vec(), Arc::new(Caller::with_name(name, MAX_READS_PER_CALLER))));
        if callers.len() >= MAX_CALLER_COUNT {
            callers.pop_front();
        }
        callers.push_back((name, caller.clone()));
        Ok(caller)
    }
}

/// The latest writes of commands, MCP servers and named callers. To an anonymous client they are another writer's.
#[derive(Default)]
pub(super) struct IdentifiedWrites {
    versions: HashSet<Version>,
    /// `versions`, oldest first.
    order: VecDeque<Version>,
}

impl IdentifiedWrites {
    pub fn insert_versions(&mut self, versions: &[Version]) {
        self.order.extend(versions.iter().filter(|version| self.versions.insert(**version)));
        for evicted in self.order.drain(..self.order.len().saturating_sub(MAX_IDENTIFIED_WRITES)) {
            self.versions.remove(&evicted);
        }
    }

    pub fn contains(&self, version: Version) -> bool {
        self.versions.contains(&version)
    }
}
