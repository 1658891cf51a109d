//! Runs compaction, the splitting of hot records and WAL checkpoints in bounded steps, between the store's transactions.

use std::sync::atomic::Ordering;

use super::{
    Store, StoreTransaction,
    compaction::{CompactionPass, continue_compaction, is_compaction_due, start_compaction},
    database,
    hot_records::split_hot_records,
};
use crate::Result;

impl Store {
    /// Reports whether [`Self::run_maintenance_step`] may have work to do. It never blocks.
    pub fn is_maintenance_due(&self) -> bool {
        self.is_maintenance_due.load(Ordering::Relaxed)
    }

    /// Does a bounded amount of compaction and checkpointing, and returns whether more is due.
    /// Writes and sync call it, so an application need not.
    pub fn run_maintenance_step(&self) -> bool {
        if let Some(mut read_ahead) = self.read_ahead.try_lock() {
            read_ahead.release_if_idle(self.clock.get_boot_time().uptime_ms);
        }
        self.is_maintenance_due()
            && self.compaction.try_lock().is_some_and(|mut pass| self.advance_maintenance(&mut pass))
    }

    /// Completes the compaction that is due, unless this handle has changed nothing and no erasure is due. A pass does
    /// not resume in another process, so a short-lived process calls this or [`crate::Device::close`].
    pub fn finish_maintenance(&self) {
        let mut pass = self.compaction.lock();
        let is_erasure_due = |transaction: &mut StoreTransaction<'_>| {
            Ok(transaction.state.is_erasure_due(self.clock.get_wall_time_ms()))
        };
        let is_due = self.commits.get_count() > 0 || self.read(is_erasure_due).unwrap_or(false);
        *self.hot_records.lock() = Default::default();
        while is_due && self.advance_maintenance(&mut pass) {}
    }

    fn advance_maintenance(&self, pass: &mut Option<CompactionPass>) -> bool {
        let result = self.continue_compaction(pass).and_then(|()| {
            let mut writer = self.writer.lock();
            writer.limit_wal()?;
            let is_due =
                pass.is_some() || self.has_hot_records() || writer.is_maintenance_due(self.clock.get_wall_time_ms());
            self.is_maintenance_due.store(is_due, Ordering::Relaxed);
            Ok(())
        });
        if let Err(error) = &result {
            tracing::warn!(%error, "store maintenance failed and will be retried");
        }
        pass.is_some() || (result.is_ok() && self.has_hot_records())
    }

    fn continue_compaction(&self, current_pass: &mut Option<CompactionPass>) -> Result<()> {
        let (pass, now_ms) = (current_pass.take(), self.clock.get_wall_time_ms());
        let step = self.write_without_maintenance(|transaction| {
            let mut pass = match pass {
                Some(pass) => pass,
                None if transaction.state.is_erasure_due(now_ms) => start_compaction(transaction, true)?,
                None if is_compaction_due(transaction)? => start_compaction(transaction, false)?,
                None => return split_hot_records(transaction).map(|()| None),
            };
            Ok(Some((continue_compaction(transaction, &mut pass)?, pass)))
        })?;
        match step {
            Some((true, pass)) => self.writer.lock().is_release_due |= pass.is_exhaustive,
            step => *current_pass = step.map(|(_, pass)| pass),
        }
        Ok(())
    }

    /// Starts a pass without a step, unless one is running. Later maintenance continues it. For simulations.
    #[doc(hidden)]
    pub fn begin_compaction(&self) -> Result<()> {
        let mut pass = self.compaction.lock();
        if pass.is_none() {
            *pass = Some(self.write_without_maintenance(|transaction| start_compaction(transaction, false))?);
        }
        Ok(())
    }

    /// Drops every superseded write that the cloud has confirmed, and removes it from the files.
    pub fn compact(&self) -> Result<()> {
        let mut pass = self.compaction.lock();
        *pass = Some(self.write_without_maintenance(|transaction| start_compaction(transaction, true))?);
        while pass.is_some() {
            self.continue_compaction(&mut pass)?;
            self.writer.lock().limit_wal()?;
        }
        let _excluded_snapshots = self.snapshot_lock.write();
        let writer = self.writer.lock();
        let _excluded_reader = self.reader.lock();
        database::release_disk_space(writer.get_idle_connection()?).map(drop)
    }
}
