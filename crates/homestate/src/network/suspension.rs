//! Suspends a device: iOS ends a process that holds a lock in a shared container while it is suspended, and reclaims its sockets.

use tokio::sync::{Mutex, RwLock, watch};

use super::{Context, Enrollment, routing::Routing};
use crate::{Device, Error, Result};

#[derive(Default)]
pub(super) struct Suspension {
    is_suspended: watch::Sender<bool>,
    /// Shared by everything that has a connection.
    connection_lock: RwLock<()>,
    /// Held by the calls that suspend and resume.
    transition_lock: Mutex<()>,
}

impl Context {
    /// Runs `connection`, and drops it if the device is or gets suspended.
    pub(super) async fn run_unless_suspended<T>(&self, connection: impl Future<Output = Result<T>>) -> Result<T> {
        let run = async {
            let _shared = self.suspension.connection_lock.read().await;
            connection.await
        };
        tokio::select! {
            biased;
            () = self.wait_for_suspension(true) => Err(Error::Suspended),
            result = run => result,
        }
    }

    pub(super) async fn wait_for_suspension(&self, is_suspended: bool) {
        let _ = self.suspension.is_suspended.subscribe().wait_for(|current| *current == is_suspended).await;
    }

    /// Another process may have renewed the certificate or changed the addresses.
    fn resume_store(&self) -> Result<()> {
        self.store.resume_store()?;
        let enrollment = Enrollment::load(&self.store)?;
        *self.routing.lock() = Routing::load(&self.store, &enrollment.addresses)?;
        *self.enrollment.lock() = enrollment;
        Ok(())
    }
}

impl Device {
    /// Waits for the running effects and for those whose permits are on their way, ends every connection, and releases the
    /// store's files and lock. Until [`Self::resume`], calls fail with [`Error::Suspended`], and a
    /// [`crate::PeerListener`] refuses its peers. An effect handler must not call it.
    pub async fn suspend(&self) -> Result<()> {
        let (context, suspension) = (&self.context, &self.context.suspension);
        let _transition = suspension.transition_lock.lock().await;
        self.suspend_effects(context.options.suspend_timeout).await;
        suspension.is_suspended.send_replace(true);
        drop(suspension.connection_lock.write().await);
        // A step of an ended connection may still be running.
        drop(context.step_lock.lock().await);
        context.save_changes().await;
        let suspend_store = |context: &Context| {
            context.store.refuse_unsent_actions();
            context.store.suspend_store()
        };
        context.spawn_blocking(suspend_store).await
    }

    /// Ends a suspension. Background sync, followed peers, subscriptions and the effect handler continue. After an error,
    /// such as [`Error::Locked`] while another process has the store open, call it again.
    pub async fn resume(&self) -> Result<()> {
        let (context, suspension) = (&self.context, &self.context.suspension);
        let _transition = suspension.transition_lock.lock().await;
        if *suspension.is_suspended.borrow() {
            context.spawn_blocking(Context::resume_store).await?;
        }
        self.resume_effects().await;
        // An action that raced the suspension is held as `no_handler`, which a retry would take for its result.
        context.spawn_blocking(|context| context.store.advance_actions()).await;
        suspension.is_suspended.send_replace(false);
        Ok(())
    }
}
