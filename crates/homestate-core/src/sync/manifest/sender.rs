//! Pins a device's manifest, abridges its `Hello`, and sends the parts that the counterpart requests.

use super::{MAX_LISTED_ACTOR_COUNT, Manifest, ManifestMessage, Matches, PART_BYTES, get_reply_versions};
use crate::{
    Result,
    knowledge::VersionVector,
    wire::{Hello, Message, resumption::Part},
};

/// A device's own manifest, in one session.
#[derive(Debug, Default)]
pub(crate) struct ManifestSender {
    /// Empty if the device has pinned none.
    bytes: Vec<u8>,
    is_store_due: bool,
    /// The manifest's versions, until the `Hello` that refers to it is answered.
    versions: Option<VersionVector>,
    /// The counterpart may have yet to receive parts.
    is_incomplete: bool,
    requested_offset: Option<usize>,
    matches: Option<Matches>,
}

impl ManifestSender {
    pub fn restore(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }

    /// Returns the manifest to store, if it has changed. An empty one is to be deleted.
    pub fn take_change(&mut self) -> Option<&[u8]> {
        std::mem::take(&mut self.is_store_due).then_some(&self.bytes)
    }

    /// Nothing that needs the `Hello` may be sent meanwhile.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Returns the messages that stand for `hello`.
    pub fn abridge_hello(&mut self, mut hello: Hello) -> Result<Vec<Message>> {
        *self = Self { bytes: std::mem::take(&mut self.bytes), is_store_due: self.is_store_due, ..Self::default() };
        let is_short = |versions: &VersionVector| versions.iter().nth(MAX_LISTED_ACTOR_COUNT).is_none();
        if hello.reupload.is_none()
            && is_short(&hello.knowledge.unpositioned)
            && is_short(&hello.staged_required_writes)
        {
            self.is_store_due |= !std::mem::take(&mut self.bytes).is_empty();
            return Ok(vec![Message::Hello(hello)]);
        }
        let pinned = Manifest::decode(&self.bytes).filter(|manifest| manifest.can_abridge(&hello));
        let reupload = hello.reupload.take().map(|actors| (hello.knowledge.cursor, actors));
        let Manifest { versions, staged_required_writes, .. } = match pinned {
            Some(manifest) => manifest,
            None => {
                let manifest = Manifest {
                    versions: hello.knowledge.unpositioned.clone(),
                    staged_required_writes: hello.staged_required_writes.clone(),
                    reupload,
                };
                (self.bytes, self.is_store_due) = (manifest.encode()?, true);
                manifest
            }
        };
        hello.staged_required_writes.retain(|version| !staged_required_writes.contains(version));
        let reference = ManifestMessage::Reference {
            hash: *self.bytes.first_chunk().expect("a manifest starts with its hash"),
            byte_count: self.bytes.len().try_into().unwrap_or(u32::MAX),
            matches: Matches::extract(&versions, &mut hello.knowledge.unpositioned),
        };
        (self.versions, self.is_incomplete) = (Some(versions), self.bytes.len() > PART_BYTES);
        self.requested_offset = (!self.is_incomplete).then_some(0);
        Ok([Some(Message::Manifest(reference)), self.poll_part(), Some(Message::Hello(hello))]
            .into_iter()
            .flatten()
            .collect())
    }

    pub fn poll_part(&mut self) -> Option<Message> {
        let offset = self.requested_offset.take()?;
        let bytes = self.bytes.get(offset..)?.chunks(PART_BYTES).next()?.to_vec();
        self.requested_offset = Some(offset + bytes.len());
        Some(Message::Manifest(ManifestMessage::Part(Part { offset: offset as u32, bytes })))
    }

    /// Consumes the counterpart's messages about this manifest, and returns any other with all of its versions.
    pub fn receive(&mut self, mut message: Message) -> Option<Message> {
        let Some(base) = &self.versions else { return Some(message) };
        match message {
            Message::Manifest(ManifestMessage::Request { offset }) => self.requested_offset = Some(offset as usize),
            Message::Manifest(ManifestMessage::Matches(matches)) => self.matches = Some(matches),
            _ => {
                if let Some(versions) = get_reply_versions(&mut message) {
                    self.matches.take().inspect(|matches| matches.restore(base, versions));
                }
                if matches!(message, Message::Welcome(_)) {
                    (self.versions, self.is_incomplete) = (None, false);
                }
                return Some(message);
            }
        }
        None
    }
}
