//! Sends a replica's writes that have no position, within a window of unacknowledged bytes.
//!
//! After an outage several devices hold the same relayed history. Such a backlog goes out in small
//! batches under a small window, so that acknowledgements of another device's upload let this one
//! skip ahead. A backlog of one device's writes goes out in few large batches.

use std::collections::VecDeque;

use crate::{
    Result, Version,
    knowledge::VersionVector,
    log::Replica,
    wire::{Message, Writes},
};

#[derive(Clone, Copy, Debug)]
struct Pacing {
    batch_raw_bytes: usize,
    window_bytes: usize,
}

const EXCLUSIVE_PACING: Pacing = Pacing { batch_raw_bytes: 384 << 10, window_bytes: 1 << 20 };
const RELAYED_PACING: Pacing = Pacing { batch_raw_bytes: 32 << 10, window_bytes: 48 << 10 };
/// The authority acknowledges the upload of a rewound device only at its end.
const RECOVERY_PACING: Pacing = Pacing { window_bytes: usize::MAX, ..EXCLUSIVE_PACING };

#[derive(Debug)]
pub(super) struct Uploader {
    is_recovery: bool,
    pacing: Pacing,
    /// Writes that the receiver has or has been sent.
    delivered: VersionVector,
    acknowledged: VersionVector,
    /// The last versions and the size of each unacknowledged batch.
    in_flight: VecDeque<(VersionVector, usize)>,
}

pub(super) enum Upload {
    Message(Box<Message>),
    WindowFull,
    Exhausted,
}

impl Uploader {
    pub fn new(backlog: &VersionVector, is_recovery: bool) -> Self {
        Self {
            is_recovery,
            pacing: if backlog.iter().count() > 1 { RELAYED_PACING } else { EXCLUSIVE_PACING },
            delivered: VersionVector::default(),
            acknowledged: VersionVector::default(),
            in_flight: VecDeque::new(),
        }
    }

    pub fn get_delivered(&self) -> &VersionVector {
        &self.delivered
    }

    pub fn get_acknowledged(&self) -> &VersionVector {
        &self.acknowledged
    }

    pub fn has_unacknowledged(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn acknowledge(&mut self, versions: impl IntoIterator<Item = Version>) {
        for version in versions {
            self.delivered.insert(version);
            self.acknowledged.insert(version);
        }
        self.in_flight.retain(|(last_versions, _)| !self.acknowledged.contains_all(last_versions));
    }

    pub fn poll_upload(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<Upload> {
        let pacing = if self.is_recovery { RECOVERY_PACING } else { self.pacing };
        if self.in_flight.iter().map(|(_, byte_count)| byte_count).sum::<usize>() >= pacing.window_bytes {
            return Ok(Upload::WindowFull);
        }
        let Some(batch) = replica.read_unpositioned(&self.delivered, pacing.batch_raw_bytes)? else {
            return Ok(Upload::Exhausted);
        };
        let is_relayed = batch.versions.get_actors().windows(2).any(|pair| pair[0].device != pair[1].device);
        self.pacing = if is_relayed { RELAYED_PACING } else { EXCLUSIVE_PACING };
        self.delivered.extend(batch.versions.iter_last_versions());
        self.in_flight.push_back((batch.versions.iter_last_versions().collect(), batch.get_encoded_bytes()));
        Ok(Upload::Message(Box::new(Message::Writes(Writes { cursor: replica.get_head()?, batch }))))
    }
}
