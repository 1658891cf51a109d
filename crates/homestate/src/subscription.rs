//! Waiting for changes. A subscription holds only its cursor, so a slow subscriber costs no memory.

use tokio::sync::watch;

use crate::{ChangePage, Device, Error, ReadToken, Result};

const PAGE_CHANGE_COUNT: usize = 1024;

/// The changes under one prefix, local and received. It keeps the store open.
pub struct Subscription {
    device: Device,
    commits: watch::Receiver<u64>,
    token: ReadToken,
}

impl Device {
    /// Subscribes to the future changes under `prefix`.
    pub fn subscribe(&self, prefix: &str) -> Result<Subscription> {
        Ok(self.resume_subscription(self.get_change_token(prefix)?))
    }

    /// Subscribes to the changes after the `list` or the [`ChangePage`] that returned `token`, even
    /// if that was before a restart.
    pub fn resume_subscription(&self, token: ReadToken) -> Subscription {
        Subscription { device: self.clone(), commits: self.watch_commits(), token }
    }
}

impl Subscription {
    /// Returns the next changes, or `None` if there is none now.
    pub fn poll_changes(&mut self) -> Result<Option<ChangePage>> {
        self.commits.mark_unchanged();
        let page = self.device.read_changes(&self.token, PAGE_CHANGE_COUNT)?;
        self.token = page.token.clone();
        Ok((page.is_reset || !page.changes.is_empty()).then_some(page))
    }

    /// Waits for the next changes, also through a suspension. It is cancel safe.
    pub async fn receive_changes(&mut self) -> Result<ChangePage> {
        loop {
            match self.poll_changes() {
                Ok(Some(page)) => return Ok(page),
                // A resumption counts as a commit.
                Ok(None) | Err(Error::Suspended) => {}
                Err(error) => return Err(error),
            }
            self.commits.changed().await.expect("the subscription keeps the store alive");
        }
    }
}
