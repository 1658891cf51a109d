//! A byte range of an encoded message. [`crate::sync::fragments`] sends and assembles them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result,
    limits::MAX_MESSAGE_BYTES,
    shared_bytes,
    wire::{
        Message,
        resumption::{PrefixHash, compute_hash},
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentKind {
    /// A copy of bytes of the next frame, which is still arriving. An empty one at offset 0 tells
    /// the receiver to discard its partial message.
    Preview,
    /// Sent under a window, and acknowledged by [`Message::FragmentsReceived`]. The first fragment of a remainder has
    /// its `prefix_hash`.
    Windowed { remaining_bytes: u32, prefix_hash: Option<PrefixHash> },
    /// The rest of a message whose prefix the receiver holds from an earlier session.
    Remainder { prefix_hash: PrefixHash },
}

/// A byte range of an encoded [`Message`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    pub kind: FragmentKind,
    pub offset: u32,
    #[serde(with = "shared_bytes")]
    pub bytes: Bytes,
}

impl Fragment {
    pub fn validate(&self) -> Result<()> {
        if self.offset as usize + self.bytes.len() > MAX_MESSAGE_BYTES {
            return Err(Error::Malformed(format!("a fragmented message exceeds {MAX_MESSAGE_BYTES} bytes")));
        }
        Ok(())
    }

    /// Checks that `received` starts with the bytes before this fragment.
    pub(crate) fn check_prefix(&self, received: &[u8]) -> Result<()> {
        let expected_hash = match self.kind {
            FragmentKind::Remainder { prefix_hash } => Some(prefix_hash),
            FragmentKind::Windowed { prefix_hash, .. } => prefix_hash,
            FragmentKind::Preview => None,
        };
        match received.get(..self.offset as usize) {
            Some(prefix) if expected_hash.is_none_or(|hash| hash == compute_hash(prefix)) => Ok(()),
            _ => Err(Error::Protocol(format!(
                "the {} bytes before a fragment are missing, or another session replaced them",
                self.offset
            ))),
        }
    }

    /// Decodes the message that this fragment completes. `received` holds the bytes before it.
    pub fn complete_message(&self, mut received: Vec<u8>) -> Result<Message> {
        self.check_prefix(&received)?;
        received.truncate(self.offset as usize);
        received.extend_from_slice(&self.bytes);
        match shared_bytes::with_source(&received.into(), |bytes| postcard::from_bytes(bytes))? {
            Message::Fragment(_) => Err(Error::Malformed("a fragmented message is itself a fragment".to_owned())),
            message => Ok(message),
        }
    }
}
