//! A consumer's position in one partition of the feed, and its text form.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use homestate_backup::ClusterId;
use homestate_consensus::ShardId;
use serde::{Deserialize, Serialize};

use super::shard::ShardCursor;
use crate::{NodeError, NodeResult};

const FORMAT_VERSION: u8 = 1;

/// It has the shards whose number is `index` modulo `count`, so an added shard moves no household.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Partition {
    pub index: u32,
    pub count: u32,
}

impl Partition {
    pub fn new(index: u32, count: u32) -> NodeResult<Self> {
        if index >= count {
            return Err(NodeError::from_invalid_input(format!(
                "partition is {index}; it must be below partition_count, which is {count}"
            )));
        }
        Ok(Self { index, count })
    }

    pub fn list_shards(self, shard_count: u32) -> impl Iterator<Item = ShardId> {
        (self.index..shard_count).step_by(self.count as usize)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FeedCursor {
    pub cluster: ClusterId,
    pub partition: Partition,
    /// In the order of [`Partition::list_shards`]. A shard that was added later is read from its first event.
    pub shards: Vec<ShardCursor>,
}

impl FeedCursor {
    pub fn encode(&self) -> String {
        let mut bytes = postcard::to_stdvec(&(FORMAT_VERSION, self)).expect("a cursor is serializable");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn decode(text: &str) -> NodeResult<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let verified = bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
        match verified.and_then(|(body, _)| postcard::from_bytes(body).ok()) {
            Some((FORMAT_VERSION, cursor)) => Ok(cursor),
            _ => Err(NodeError::from_invalid_input("`after` is not a cursor of the event feed; pass it unchanged")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_or_truncated_cursor_is_refused() {
        let partition = Partition::new(1, 3).unwrap();
        let cursor = FeedCursor { cluster: 7, partition, shards: vec![ShardCursor::default(); 2] };
        let text = cursor.encode();
        assert_eq!(FeedCursor::decode(&text).unwrap(), cursor);
        for index in 0..text.len() {
            let replacement = if &text[index..=index] == "w" { "g" } else { "w" };
            let changed = format!("{}{replacement}{}", &text[..index], &text[index + 1..]);
            assert!(FeedCursor::decode(&text[..index]).is_err() && FeedCursor::decode(&changed).is_err(), "{index}");
        }
    }
}
