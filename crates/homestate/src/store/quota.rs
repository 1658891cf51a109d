//! Refuses a put that would take this replica's copy of the household past its quota.

use homestate_core::{item::PreparedWrite, quota};

use super::StoreTransaction;
use crate::Result;

impl StoreTransaction<'_> {
    /// Fails if `writes` add more than they supersede, and the quota has no room for the difference.
    pub(crate) fn check_quota(&mut self, writes: &[PreparedWrite]) -> Result<()> {
        let count_put_bytes = |write: &PreparedWrite| Some((write.key.len() + write.value.as_ref()?.len()) as u64);
        let put_bytes: u64 = writes.iter().filter_map(count_put_bytes).sum();
        if put_bytes == 0 {
            return Ok(());
        }
        let quota_bytes = quota::get_quota_bytes(self)?;
        // Until a staged catch-up is visible, the index may list each item twice.
        let limit_bytes = quota_bytes.saturating_mul(if self.state.staged.is_some() { 2 } else { 1 });
        if self.state.get_used_bytes() + self.get_buffered_bytes() + put_bytes <= limit_bytes {
            return Ok(());
        }
        self.flush_index()?;
        let mut freed_bytes = 0;
        for write in writes {
            let row = self.read_index_row(&write.key)?;
            let entries = row.iter_visible(self.state.head.position);
            let superseded = entries.filter(|entry| write.basis.supersedes.contains(&entry.version));
            freed_bytes += superseded.map(|entry| entry.get_raw_bytes(&write.key)).sum::<u64>();
        }
        let used_bytes = self.state.get_used_bytes();
        if put_bytes > freed_bytes && used_bytes + put_bytes - freed_bytes > limit_bytes {
            return Err(quota::build_quota_error(used_bytes, quota_bytes).into());
        }
        Ok(())
    }
}
