//! Counts the commits that changed something, and notifies their observers.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct CommitCounter {
    count: AtomicU64,
    /// Lags `count` while a [`Deferral`] exists.
    published_count: watch::Sender<u64>,
    deferral_count: AtomicUsize,
}

/// Holds back notifications until it is dropped.
pub(crate) struct Deferral<'a>(&'a CommitCounter);

impl CommitCounter {
    pub fn get_count(&self) -> u64 {
        self.count.load(SeqCst)
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<u64> {
        self.published_count.subscribe()
    }

    pub(super) fn record_commit(&self) {
        self.count.fetch_add(1, SeqCst);
        if self.deferral_count.load(SeqCst) == 0 {
            self.publish_count();
        }
    }

    /// An observer that woke between the transactions of a step would find the store busy.
    pub fn defer_notifications(&self) -> Deferral<'_> {
        self.deferral_count.fetch_add(1, SeqCst);
        Deferral(self)
    }

    pub fn publish_count(&self) {
        self.published_count.send_if_modified(|count| std::mem::replace(count, self.get_count()) != *count);
    }
}

impl Drop for Deferral<'_> {
    fn drop(&mut self) {
        self.0.deferral_count.fetch_sub(1, SeqCst);
        self.0.publish_count();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferred_commits_are_published_at_the_end_and_only_if_there_are_any() {
        let counter = CommitCounter::default();
        let mut receiver = counter.subscribe();
        let deferral = counter.defer_notifications();
        counter.record_commit();
        assert!(!receiver.has_changed().unwrap());
        drop(deferral);
        assert_eq!(*receiver.borrow_and_update(), 1);
        drop(counter.defer_notifications());
        assert!(!receiver.has_changed().unwrap());
        counter.record_commit();
        assert!(receiver.has_changed().unwrap());
    }
}
