//! Decides whether a replay that ends at a time has every write that was committed by then.

use homestate_core::Position;
use homestate_storage::ArchiveSession;

use crate::{Repository, Result, UNKNOWN_TIME_MS, error::ignore_damage, layout::locate_coverage};

/// A list of commit times that starts with a known one has at most this many. Its last then stands for all later ones.
const UNMARKED_TIME_LIMIT: usize = 64;

/// An increment that was read after the replay's time.
pub(crate) struct LateIncrement {
    pub applied_index: u64,
    pub after: Position,
    pub through: Position,
    pub commit_times: Vec<(Position, u64)>,
}

impl LateIncrement {
    /// Returns the commit time of the write that follows `head`, if it is known.
    fn get_next_time_ms(&self, head: Position) -> Option<u64> {
        let times = &self.commit_times;
        let index = times.iter().position(|(position, _)| *position > head).filter(|_| self.after <= head)?;
        let is_truncated = index + 1 == UNMARKED_TIME_LIMIT && times[0].1 != UNKNOWN_TIME_MS;
        Some(times[index].1).filter(|time_ms| *time_ms != UNKNOWN_TIME_MS && !is_truncated)
    }
}

/// What a session's segments show of one household after the replay's time.
#[derive(Default)]
pub(crate) struct Coverage {
    pub increments: Vec<LateIncrement>,
    /// The lowest Raft index at which the household had nothing to archive.
    pub idle_index: Option<u64>,
    /// Its log ends with `increments`.
    pub is_deleted: bool,
}

impl Coverage {
    /// Reports whether every write after `head` is known to be later than `time_ms`. `None`: the session has no such
    /// write, and may have ended before that time.
    pub fn is_head_exact(&self, head: Position, time_ms: u64) -> Option<bool> {
        let later = self.increments.iter().filter(|increment| increment.through > head);
        let Some(next_index) = later.map(|increment| increment.applied_index).min() else {
            return (self.is_deleted || self.idle_index.is_some()).then_some(true);
        };
        let is_next_later = self.increments.iter().any(|increment| increment.get_next_time_ms(head) > Some(time_ms));
        Some(is_next_later || self.idle_index.is_some_and(|index| index < next_index))
    }
}

impl Repository {
    /// Records that archive `archive_id`, which has been stopped, has `shards` through Unix time `until_ms`.
    pub async fn write_coverage(&self, archive_id: u64, shards: Vec<u32>, until_ms: u64) -> Result<()> {
        self.write_object(locate_coverage().build_name([archive_id, until_ms, rand::random()]), &shards).await.map(drop)
    }

    pub(crate) async fn has_coverage(&self, shard: u32, session: Option<ArchiveSession>, time_ms: u64) -> Result<bool> {
        for ([archive_id, until_ms, _], object) in self.list_objects(&locate_coverage(), None).await? {
            if session.is_some_and(|session| session.archive_id == archive_id)
                && until_ms >= time_ms
                && let Some(shards) = ignore_damage(self.read_object::<Vec<u32>>(&object.name).await)?
                && shards.contains(&shard)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
