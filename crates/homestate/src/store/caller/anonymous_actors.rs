//! The actors that have written for an anonymous client. Such a process is a daemon, so none of its versions is a binding's.
//!
//! They are stored with their first such write, in a hash table of documents, as in [`super::command_writes`].

use homestate_core::ActorId;

use super::{Identity, StoreTransaction};
use crate::Result;

const BUCKET_COUNT: u64 = 256;

fn build_bucket_name(actor: ActorId) -> String {
    format!("anonymous-actors/{}", actor.0 % BUCKET_COUNT)
}

impl StoreTransaction<'_> {
    fn list_bucket_actors(&self, actor: ActorId) -> Result<Vec<ActorId>> {
        Ok(self.read_document(&build_bucket_name(actor))?.unwrap_or_default())
    }

    pub(super) fn is_anonymous_actor(&self, actor: ActorId) -> Result<bool> {
        Ok(self.list_bucket_actors(actor)?.contains(&actor))
    }

    /// Call it before the commit.
    pub(in crate::store) fn store_anonymous_actor(&self) -> Result<()> {
        let mut writes = self.caller_writes.iter().filter(|_| self.has_anonymous_caller);
        let Some((_, range)) = writes.find(|(caller, _)| matches!(caller.identity, Identity::Anonymous)) else {
            return Ok(());
        };
        let (actor, mut actors) = (range.first.actor, self.list_bucket_actors(range.first.actor)?);
        if actors.contains(&actor) {
            return Ok(());
        }
        actors.push(actor);
        self.write_document(&build_bucket_name(actor), &actors)
    }
}
