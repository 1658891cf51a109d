//! Schedules the rewrites of the WAL after which its files hold only live entries.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::wal::Wal;
use crate::{Result, ShardId};

/// Bounds the delay of a request. The WAL's thread waits no longer for a write.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Without a cause, freed entries leave the files this long after a start, and then at every `ROUTINE_INTERVAL`.
const FIRST_DELAY: Duration = Duration::from_secs(600);
const ROUTINE_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// A rewrite discards the spare files, which makes the next commits slower. So requests share one.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// The same for removed replicas, of which a rebalancing has many.
const MIN_REMOVAL_INTERVAL: Duration = Duration::from_secs(60);

/// Asks that no file hold an entry of `shard` through `index`. The reply is `false` while the log needs one.
pub(super) struct ErasureRequest {
    pub shard: ShardId,
    pub index: u64,
    pub reply: oneshot::Sender<bool>,
}

pub(super) struct ErasureSchedule {
    poll_time: Instant,
    routine_time: Instant,
    last_start_time: Option<Instant>,
    /// [`Wal::count_removed_replicas`] at that time.
    removal_count: u64,
    /// For the next rewrite, and for the running one.
    waiting_replies: Vec<oneshot::Sender<bool>>,
    running_replies: Vec<oneshot::Sender<bool>>,
}

impl ErasureSchedule {
    pub fn new(now: Instant) -> Self {
        Self {
            poll_time: now,
            routine_time: now + FIRST_DELAY,
            last_start_time: None,
            removal_count: 0,
            waiting_replies: Vec::new(),
            running_replies: Vec::new(),
        }
    }

    /// Takes the new `requests`, starts a rewrite if one is due, and answers those of a finished one.
    pub fn advance(&mut self, wal: &mut Wal, requests: &Mutex<Vec<ErasureRequest>>, now: Instant) -> Result<()> {
        if !self.running_replies.is_empty() && !wal.has_erased_files() {
            self.running_replies.drain(..).for_each(|reply| _ = reply.send(true));
        }
        if now < self.poll_time {
            return Ok(());
        }
        self.poll_time = now + POLL_INTERVAL;
        for ErasureRequest { shard, index, reply } in std::mem::take(&mut *requests.lock()) {
            match wal.find_truncated_index(shard).is_none_or(|truncated_index| truncated_index >= index) {
                true => self.waiting_replies.push(reply),
                false => _ = reply.send(false),
            }
        }
        let has_waited = |interval| self.last_start_time.is_none_or(|time| now >= time + interval);
        let (is_requested, removal_count) = (!self.waiting_replies.is_empty(), wal.count_removed_replicas());
        if (is_requested && has_waited(MIN_REQUEST_INTERVAL))
            || (removal_count > self.removal_count && has_waited(MIN_REMOVAL_INTERVAL))
            || now >= self.routine_time
        {
            self.last_start_time = Some(now);
            if is_requested {
                wal.remove_quarantine()?;
            }
            wal.start_erasure()?;
            (self.routine_time, self.removal_count) = (now + ROUTINE_INTERVAL, removal_count);
            self.running_replies.append(&mut self.waiting_replies);
        }
        Ok(())
    }
}
