//! Ends the watch of a commit once it is old and every device has received it.

use homestate_core::{
    Position,
    contract::{ACTION_PREFIX, ContestedCause, WATCH_DURATION_MS, get_record_or_hold},
    membership::synced_position::{MAX_WAIT_MS, MAX_WAITING_WATCHES, get_synced_position, request_positions},
    view::ItemView,
};

use super::{Contested, Watches, lost_reads::would_count_as_lost};
use crate::{
    Result, StoreTransaction,
    action::{
        entry::LocalTime,
        watch_index::{Watch, WatchKind, read_watch},
    },
};

/// Bounds the work of one step.
const MAX_ENDED_PER_STEP: usize = 1024;
/// While the oldest watch waits for a device, the device list is read this often.
const RETRY_INTERVAL_MS: i64 = 60_000;

#[derive(Default)]
pub(super) struct Retention {
    /// When the oldest watch was last found to wait for a device.
    waiting_since: Option<LocalTime>,
}

impl Watches {
    /// Call it after the check of every received write. Adds the evicted commits to `contested`.
    pub(super) fn end_old_watches(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        contested: &mut Contested,
        now: LocalTime,
    ) -> Result<()> {
        if self.retention.waiting_since.is_some_and(|time| now.estimate_age_ms(time) < RETRY_INTERVAL_MS) {
            return Ok(());
        }
        let (device, mut synced_position) = (transaction.get_store().get_principal().device, None);
        for _ in 0..MAX_ENDED_PER_STEP {
            let oldest = self.index.get_oldest().map(|(id, committed_at)| (id, now.estimate_age_ms(committed_at)));
            let Some((id, age_ms)) = oldest.filter(|(_, age_ms)| *age_ms > WATCH_DURATION_MS) else { break };
            let Some(watch) = read_watch(transaction, id)? else { break };
            let synced_position = match synced_position {
                Some(position) => position,
                None => *synced_position.insert(get_synced_position(transaction, device)?),
            };
            let position = find_awaited_position(transaction, &watch)?;
            if position > synced_position || would_count_as_lost(transaction, &watch)? {
                if age_ms <= MAX_WAIT_MS || self.index.count_later_watches(id) <= MAX_WAITING_WATCHES as u64 {
                    self.retention.waiting_since = Some(now);
                    if (synced_position + 1..=transaction.get_knowledge()?.cursor.position).contains(&position) {
                        request_positions(transaction, position)?;
                    }
                    return transaction.end_local_transaction();
                }
                contested.push((watch.request_id.clone(), ContestedCause::Unverifiable));
            }
            self.end_watch(transaction, id, &watch)?;
        }
        Ok(())
    }
}

/// Returns the position that every device must have received before `watch` ends.
fn find_awaited_position(transaction: &mut StoreTransaction<'_>, watch: &Watch) -> Result<Position> {
    let position = watch.find_commit_position(transaction)?;
    if position < Position::MAX || watch.kind == WatchKind::Gated {
        return Ok(position);
    }
    // The record is unsent or held. Otherwise the action was refused, or its record is lost or has become a summary.
    let id = watch.build_action_id(transaction);
    let has_item = !transaction.get_item(&id.build_key(ACTION_PREFIX))?.is_absent();
    Ok(match get_record_or_hold(transaction, &id)?.filter(|record| record.is_held() || record.get_commit().is_some()) {
        Some(_) if has_item => Position::MAX,
        Some(record) => record.position + 1,
        None => 0,
    })
}
