//! Collects a device's manifest, and rebuilds its `Hello`.

use super::{Manifest, ManifestMessage, Matches, get_reply_versions};
use crate::{
    Error, Result,
    knowledge::VersionVector,
    limits::MAX_MESSAGE_BYTES,
    wire::{
        Hello, Message,
        resumption::{Part, PrefixHash},
    },
};

/// What follows from one message to a [`ManifestReceiver`].
#[derive(Default)]
pub struct Output {
    /// To append to the stored parts. One at offset 0 replaces them.
    pub part: Option<Part>,
    pub reply: Option<Message>,
    /// Ends the receiver's work.
    pub hello: Option<(Hello, ManifestContext)>,
}

/// Identifies the manifest of a rebuilt `Hello`.
pub struct ManifestContext {
    pub hash: PrefixHash,
    versions: VersionVector,
}

impl ManifestContext {
    /// Returns the messages that stand for `reply`, which answers a `Hello` that may have had a `manifest`.
    pub fn abridge_reply(manifest: Option<&Self>, mut reply: Message) -> impl Iterator<Item = Message> + use<> {
        let matches = manifest
            .zip(get_reply_versions(&mut reply))
            .map(|(manifest, versions)| Matches::extract(&manifest.versions, versions));
        matches.map(|matches| Message::Manifest(ManifestMessage::Matches(matches))).into_iter().chain([reply])
    }
}

/// Rebuilds the `Hello` that follows a [`ManifestMessage::Reference`].
#[derive(Debug)]
pub struct ManifestReceiver {
    hash: PrefixHash,
    byte_count: usize,
    matches: Matches,
    received: Vec<u8>,
    /// `received` starts with stored bytes, which another session may have replaced in part.
    is_resumed: bool,
    hello: Option<Hello>,
}

impl ManifestReceiver {
    /// `stored` is what earlier sessions received of this or another manifest.
    pub fn new(hash: PrefixHash, byte_count: u32, matches: Matches, mut stored: Vec<u8>) -> Result<Self> {
        let byte_count = byte_count as usize;
        if byte_count > MAX_MESSAGE_BYTES {
            return Err(Error::Malformed(format!("a manifest of {byte_count} bytes exceeds {MAX_MESSAGE_BYTES}")));
        }
        stored.truncate(if stored.starts_with(&hash) { byte_count } else { 0 });
        Ok(Self { hash, byte_count, matches, is_resumed: !stored.is_empty(), received: stored, hello: None })
    }

    /// Takes the `Hello` or a part.
    pub fn receive(&mut self, message: Message) -> Result<Output> {
        let mut output = Output::default();
        match message {
            Message::Hello(hello) if self.hello.is_none() => {
                self.hello = Some(hello);
                output.reply = (self.received.len() < self.byte_count).then(|| self.build_request());
            }
            Message::Manifest(ManifestMessage::Part(part))
                if part.offset as usize <= self.received.len() && part.get_end() <= self.byte_count =>
            {
                self.received.truncate(part.offset as usize);
                self.received.extend_from_slice(&part.bytes);
                // A part that precedes the `Hello` is sent in every session.
                if self.hello.is_some() {
                    (output.part, output.reply) = (Some(part), Some(Message::FrameProgress));
                }
            }
            _ => {
                return Err(Error::Protocol(format!(
                    "unexpected message after {} bytes of a manifest",
                    self.received.len()
                )));
            }
        }
        let Some(mut hello) = self.hello.take_if(|_| self.received.len() == self.byte_count) else { return Ok(output) };
        if let Some(Manifest { versions, staged_required_writes, reupload }) =
            Manifest::decode(&self.received).filter(|_| self.received.starts_with(&self.hash))
        {
            self.matches.restore(&versions, &mut hello.knowledge.unpositioned);
            hello.staged_required_writes.extend(staged_required_writes.iter());
            hello.reupload = reupload.map(|(_, actors)| actors);
            output.hello = Some((hello, ManifestContext { hash: self.hash, versions }));
        } else if std::mem::take(&mut self.is_resumed) {
            (self.received, self.hello) = (Vec::new(), Some(hello));
            output.reply = Some(self.build_request());
        } else {
            return Err(Error::Malformed("a manifest does not match its hash".to_owned()));
        }
        Ok(output)
    }

    fn build_request(&self) -> Message {
        Message::Manifest(ManifestMessage::Request { offset: self.received.len() as u32 })
    }
}

/// A device's copy of a peer's manifest, in one session.
#[derive(Debug, Default)]
pub(crate) struct PeerManifest {
    bytes: Vec<u8>,
    is_store_due: bool,
    receiver: Option<ManifestReceiver>,
}

impl PeerManifest {
    pub fn restore(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }

    /// Returns the bytes to store, if they have changed. An empty copy is to be deleted.
    pub fn take_change(&mut self) -> Option<&[u8]> {
        std::mem::take(&mut self.is_store_due).then_some(&self.bytes)
    }

    /// Takes the peer's `Hello` or a message about its manifest. Returns the reply, and the `Hello` once it is whole.
    #[expect(clippy::type_complexity)]
    pub fn receive(&mut self, message: Message) -> Result<(Option<Message>, Option<(Hello, Option<ManifestContext>)>)> {
        match (&mut self.receiver, message) {
            (None, Message::Manifest(ManifestMessage::Reference { hash, byte_count, matches })) => {
                self.receiver = Some(ManifestReceiver::new(hash, byte_count, matches, self.bytes.clone())?);
                Ok((None, None))
            }
            (None, Message::Hello(hello)) => {
                self.is_store_due |= !std::mem::take(&mut self.bytes).is_empty();
                Ok((None, Some((hello, None))))
            }
            (None, _) => Err(Error::Protocol("a peer sent a part of a manifest without its reference".to_owned())),
            (Some(receiver), message) => {
                let Output { part, reply, hello } = receiver.receive(message)?;
                if let Some(Part { offset, bytes }) = part {
                    self.bytes.truncate(offset as usize);
                    self.bytes.extend(bytes);
                    self.is_store_due = true;
                }
                self.receiver.take_if(|_| hello.is_some());
                Ok((reply, hello.map(|(hello, context)| (hello, Some(context)))))
            }
        }
    }
}
