//! Lets a `Hello` of any size cross in short sessions, and then costs each further session a few bytes.
//!
//! Three parts of a `Hello` have no bound: the actors with pending writes, the required writes of a staged catch-up, and
//! the actor table of a reupload. Every session needs them, so resuming the message would not be enough. The device
//! instead *pins* a snapshot of them, the manifest, and its counterpart keeps a copy:
//!
//! 1. The device sends [`ManifestMessage::Reference`], and then a `Hello` with only what differs from the manifest.
//! 2. The counterpart requests the bytes that it lacks, and stores each part as it arrives.
//! 3. It rebuilds the `Hello`, and states its answer relative to the manifest too.
//!
//! The versions of the rebuilt `Hello` are exact. Its actor table is that of the reupload's first session, as if
//! that session had never ended. The counterpart's copy is only a cache, which it checks against the hash.

mod receiver;
mod sender;

use serde::{Deserialize, Serialize};

pub use self::receiver::{ManifestContext, ManifestReceiver};
pub(super) use self::{receiver::PeerManifest, sender::ManifestSender};
use crate::{
    Cursor, Result, Version,
    knowledge::VersionVector,
    wire::{Hello, ManifestMessage, Matches, Message, ReuploadActor, Welcome, resumption::compute_hash},
};

/// A `Hello` lists up to this many actors itself, in about 1.5 KB.
const MAX_LISTED_ACTOR_COUNT: usize = 128;
/// A part is never previewed, so it leaves the receiver's partial message in place.
const PART_BYTES: usize = 1 << 10;

#[derive(Debug, Serialize, Deserialize)]
struct Manifest {
    versions: VersionVector,
    /// Each `Hello` that refers to the manifest has at least these.
    staged_required_writes: VersionVector,
    /// With the cursor to which the device was rewound.
    reupload: Option<(Cursor, Vec<ReuploadActor>)>,
}

impl Manifest {
    /// The hash comes first, so that a prefix shows which manifest it belongs to.
    fn encode(&self) -> Result<Vec<u8>> {
        let content = postcard::to_stdvec(self)?;
        Ok([&compute_hash(&content), &content[..]].concat())
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (_, content) = bytes.split_first_chunk().filter(|(hash, content)| **hash == compute_hash(content))?;
        postcard::from_bytes(content).ok()
    }

    /// Reports whether `hello` is from the same reupload, if any, and has few versions that this lacks.
    fn can_abridge(&self, hello: &Hello) -> bool {
        let is_same_reupload = match (&self.reupload, &hello.reupload) {
            (Some((cursor, pinned_actors)), Some(actors)) => {
                *cursor == hello.knowledge.cursor
                    && collect_knowledge(actors).contains_all(&collect_knowledge(pinned_actors))
            }
            (pinned, current) => pinned.is_none() && current.is_none(),
        };
        let is_similar = |pinned: &VersionVector, current: &VersionVector| {
            let is_changed = |version: &Version| pinned.get_sequence(version.actor) != version.sequence;
            current.iter().filter(is_changed).count() <= MAX_LISTED_ACTOR_COUNT
        };
        is_same_reupload
            && is_similar(&self.versions, &hello.knowledge.unpositioned)
            && is_similar(&self.staged_required_writes, &hello.staged_required_writes)
            && hello.staged_required_writes.contains_all(&self.staged_required_writes)
    }
}

/// Returns every version that the device with the actor table `actors` has seen.
pub fn collect_knowledge(actors: &[ReuploadActor]) -> VersionVector {
    actors.iter().map(|entry| Version { actor: entry.actor, sequence: entry.sequence }).collect()
}

fn get_reply_versions(message: &mut Message) -> Option<&mut VersionVector> {
    match message {
        Message::Welcome(Welcome { seen: versions, .. }) | Message::Staged(versions) => Some(versions),
        _ => None,
    }
}
