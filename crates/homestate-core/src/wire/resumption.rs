//! Resumes an interrupted message at the byte where it stopped.
//!
//! 1. A frame that is still incomplete after [`PREVIEW_DELAY_MS`] yields previews: its receiver
//!    copies the new bytes into [`Fragment`]s, and stores them. A fast link never gets this far.
//! 2. The next session's `Hello` or `Welcome` describes the stored prefix as a [`PartialMessage`].
//! 3. The sender builds the message with the same [`Extent`]. If its prefix has the same hash, it
//!    sends only the remainder. Otherwise it starts again, so a wrong prefix costs only time.
//!
//! The fields that change from one session to the next are last in their messages.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Fragment, FragmentKind, packing::pack_message};
use crate::{Cursor, Result, wire::Message};

/// How long a frame may be incomplete before its first preview.
pub const PREVIEW_DELAY_MS: u64 = 500;
/// The least time between two previews, and so the most progress that a silent disconnect loses.
pub const PREVIEW_INTERVAL_MS: u64 = 250;
/// A smaller frame is not previewed. It takes half a second at 32 kbit/s.
pub const MIN_PREVIEWED_BYTES: usize = 2 << 10;
/// A partial message that no session continues for this long is discarded.
pub const PARTIAL_LIFETIME_MS: i64 = 7 * 86_400_000;

/// Covers the last fields of a `Log` or `Writes`, which change between sessions. A prefix may reach into them, so it is
/// described without this many bytes.
const VOLATILE_SUFFIX_BYTES: usize = 16;

pub type PrefixHash = [u8; 16];

pub(crate) fn compute_hash(bytes: &[u8]) -> PrefixHash {
    *Sha256::digest(bytes).first_chunk().expect("SHA-256 is 32 bytes")
}

/// Where a message ended, which its sender needs to build it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    Log {
        through: Cursor,
    },
    Writes {
        write_count: u32,
    },
    /// The sender has no choice to repeat.
    Fixed,
}

/// The first fields of the first variants of [`Message`], which are those that can be resumed.
#[derive(Deserialize)]
enum Header {
    Fragment { _kind: FragmentKind, offset: u32, _byte_count: u32 },
    Log { through: Cursor },
    Writes { write_count: u32 },
    Packed { extent: Extent },
    CatchUpEnd,
    Request,
}

/// Returns the preview of `frame_prefix[previewed_bytes..]`, or `None` if the frame cannot be
/// resumed or has no new byte of its message.
pub fn build_preview(frame_prefix: &[u8], previewed_bytes: usize) -> Option<Message> {
    build_range_preview(frame_prefix, previewed_bytes, frame_prefix.get(previewed_bytes..)?)
}

/// As [`build_preview`], for the `range` of the frame that begins at `start`. `frame_prefix` needs only its first fields.
pub fn build_range_preview(frame_prefix: &[u8], start: usize, range: &[u8]) -> Option<Message> {
    let (offset, header_bytes) = match postcard::take_from_bytes(frame_prefix).ok()? {
        (Header::Fragment { offset, .. }, content) => (offset, frame_prefix.len() - content.len()),
        _ => (0, 0),
    };
    let bytes =
        Bytes::copy_from_slice(range.get(header_bytes.saturating_sub(start)..).filter(|bytes| !bytes.is_empty())?);
    let offset = offset.checked_add(start.saturating_sub(header_bytes).try_into().ok()?)?;
    Some(Message::Fragment(Fragment { kind: FragmentKind::Preview, offset, bytes }))
}

/// A stored range of a partial message. It replaces every byte from `offset` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub offset: u32,
    pub bytes: Vec<u8>,
}

impl Part {
    pub fn get_end(&self) -> usize {
        self.offset as usize + self.bytes.len()
    }

    /// Reports whether the part is within the `stored_bytes` of its message. A session that ended silently
    /// delivers its last bytes when it times out, and they must not replace what later sessions have added.
    pub fn is_outdated(&self, stored_bytes: usize) -> bool {
        self.offset > 0 && self.get_end() <= stored_bytes
    }

    /// Applies `parts` in order, and skips those that would leave a gap.
    pub fn assemble(parts: impl IntoIterator<Item = Self>) -> Vec<u8> {
        let mut assembled = Vec::new();
        for Self { offset, bytes } in parts {
            if offset as usize <= assembled.len() {
                assembled.truncate(offset as usize);
                assembled.extend(bytes);
            }
        }
        assembled
    }
}

/// The prefix of an encoded message that a receiver holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialMessage {
    pub byte_count: u32,
    pub hash: PrefixHash,
    pub extent: Extent,
    pub is_packed: bool,
}

impl PartialMessage {
    pub fn describe(prefix: &[u8]) -> Option<Self> {
        let prefix = &prefix[..prefix.len().saturating_sub(VOLATILE_SUFFIX_BYTES)];
        let (extent, is_packed) = match postcard::from_bytes(prefix).ok()? {
            Header::Fragment { .. } => return None,
            Header::Log { through } => (Extent::Log { through }, false),
            Header::Writes { write_count } => (Extent::Writes { write_count }, false),
            Header::Packed { extent } => (extent, true),
            Header::CatchUpEnd | Header::Request => (Extent::Fixed, false),
        };
        Some(Self { byte_count: prefix.len() as u32, hash: compute_hash(prefix), extent, is_packed })
    }

    /// Returns the rest of `message` if this is a prefix of it.
    pub(crate) fn build_remainder(&self, message: &Message) -> Result<Option<Fragment>> {
        let message = if self.is_packed { pack_message(message.clone()) } else { message.clone() };
        let mut bytes = Bytes::from(postcard::to_stdvec(&message)?);
        let is_prefix = bytes.get(..self.byte_count as usize).is_some_and(|prefix| compute_hash(prefix) == self.hash);
        Ok(is_prefix.then(|| Fragment {
            kind: FragmentKind::Remainder { prefix_hash: self.hash },
            offset: self.byte_count,
            bytes: bytes.split_off(self.byte_count as usize),
        }))
    }
}

/// What a sender knows of its receiver's partial message.
#[derive(Debug, Default)]
pub enum RemotePartial {
    /// The receiver has not described it yet.
    #[default]
    Unknown,
    /// The same, after a message that may replace it.
    UnknownAndStale,
    None,
    Resumable(Box<PartialMessage>),
    /// Another message may have replaced it. If not, the receiver still stores it.
    Stale,
}

impl RemotePartial {
    pub fn new(partial: Option<PartialMessage>) -> Self {
        partial.map_or(Self::None, |partial| Self::Resumable(Box::new(partial)))
    }

    /// Takes the description in `Welcome`, which messages sent ahead of it may have outdated.
    pub fn accept_description(&mut self, partial: Option<PartialMessage>) {
        let is_stale = partial.is_some() && matches!(self, Self::UnknownAndStale);
        *self = if is_stale { Self::Stale } else { Self::new(partial) };
    }

    pub fn get_resumable(&self) -> Option<&PartialMessage> {
        if let Self::Resumable(partial) = self { Some(partial) } else { None }
    }

    /// Returns what to send for `message`: its remainder, or all of it, packed if `is_packing_useful`.
    pub fn prepare_message(&mut self, message: Message, is_packing_useful: bool) -> Result<Message> {
        let may_be_previewed = || {
            message.is_resumable()
                && postcard::experimental::serialized_size(&message).is_ok_and(|size| size >= MIN_PREVIEWED_BYTES)
        };
        match self {
            Self::Unknown if may_be_previewed() => *self = Self::UnknownAndStale,
            Self::Resumable(partial) if may_be_previewed() => {
                if let Some(remainder) = partial.build_remainder(&message)? {
                    *self = Self::None;
                    return Ok(Message::Fragment(remainder));
                }
                *self = Self::Stale;
            }
            _ => {}
        }
        Ok(if is_packing_useful { pack_message(message) } else { message })
    }

    /// Call it when everything has been sent. Tells the receiver to discard a partial message that was not resumed.
    pub fn poll_discard(&mut self) -> Option<Message> {
        let discard = Fragment { kind: FragmentKind::Preview, offset: 0, bytes: Bytes::new() };
        matches!(self, Self::Resumable(_) | Self::Stale).then(|| {
            *self = Self::None;
            Message::Fragment(discard)
        })
    }
}

impl crate::system::SystemValue for Part {}
impl crate::system::SystemValue for PrefixHash {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EpochId, knowledge::Epoch, wire::LogChunk};

    #[test]
    fn a_chunk_that_lacks_only_its_last_bytes_resumes_after_the_head_has_moved() {
        let [sent, rebuilt] = [1 << 30, (1 << 30) + 1].map(|position| {
            let (through, after, records, assignments, required_writes) = Default::default();
            let epochs = vec![Epoch { id: EpochId(1), first_position: 1 }; 10];
            let required_head = Some(Cursor { epoch: EpochId(position), position });
            Message::Log(LogChunk {
                through,
                after,
                epochs,
                records,
                assignments,
                required_head,
                required_writes,
                actors: Vec::new(),
            })
        });
        let bytes = postcard::to_stdvec(&sent).unwrap();
        for missing_bytes in 1..20 {
            let prefix = &bytes[..bytes.len() - missing_bytes];
            let remainder = PartialMessage::describe(prefix).unwrap().build_remainder(&rebuilt).unwrap().unwrap();
            assert_eq!(remainder.complete_message(prefix.to_vec()).unwrap(), rebuilt);
        }
    }
}
