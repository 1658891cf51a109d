//! Reads a device's frames within an [`UploadBudget`]. The body of a frame that waits stays in the socket.

use std::{
    pin::Pin,
    sync::{Arc, atomic::Ordering::SeqCst},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use homestate_core::{
    HouseholdId,
    wire::{KEEPALIVE_INTERVAL_MS, Message},
};
use tokio::time::{Instant, Sleep, sleep};

use crate::{
    admission::{Admission, Charge},
    connection::SessionFrames,
    household::host::Limits,
    upload_budget::{ReservationOwner, UploadBudget, UploadReservation},
};

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(KEEPALIVE_INTERVAL_MS);
/// While frames wait, a connection reads at most this much beyond its reservation.
const MAX_UNRESERVED_BYTES: usize = 64 << 10;

/// A large frame has a charge, which holds its reservation.
pub(crate) type ReservedFrame = (Bytes, Option<Charge>);

struct IncompleteFrame {
    reservation: UploadReservation,
    /// Set once `reservation` is granted.
    charge: Option<Charge>,
    keepalive_timer: Option<Pin<Box<Sleep>>>,
}

#[derive(Default)]
pub(crate) struct UploadReader {
    owner: Arc<ReservationOwner>,
    /// The next frame, if that is large.
    incomplete: Option<Box<IncompleteFrame>>,
}

impl UploadReader {
    /// Resolves when the connection must close. Poll it even while no frame is requested.
    pub fn poll_revocation(&self, context: &mut Context<'_>) -> Poll<()> {
        self.owner.waker.register(context.waker());
        if self.owner.is_revoked.load(SeqCst) { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Called with each message of the authority to the device.
    pub fn record_reply(&self, message: &Message) {
        if let Message::AwaitingArchive | Message::Welcome(_) | Message::Response { .. } = message {
            self.owner.is_awaiting_archive.store(matches!(message, Message::AwaitingArchive), SeqCst);
        }
    }

    /// Returns the next frame or preview.
    pub fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
        framed: &mut SessionFrames,
        admission: &Arc<Admission>,
        budget: &Arc<UploadBudget>,
        household: HouseholdId,
    ) -> Poll<homestate_net::Result<ReservedFrame>> {
        framed.set_max_read_ahead_bytes(if budget.has_waiters() { MAX_UNRESERVED_BYTES } else { usize::MAX });
        let byte_count = ready!(framed.poll_frame_length(context))?;
        if self.incomplete.is_none() && byte_count > Limits::PRODUCTION.max_live_bytes {
            let reservation = budget.request_bytes(self.owner.clone(), household, byte_count);
            self.incomplete = Some(Box::new(IncompleteFrame { reservation, charge: None, keepalive_timer: None }));
        }
        if let Some(IncompleteFrame { reservation, charge: charge @ None, keepalive_timer }) =
            self.incomplete.as_deref_mut()
        {
            self.owner.waker.register(context.waker());
            while !reservation.is_granted() {
                let timer = keepalive_timer.get_or_insert_with(|| Box::pin(sleep(KEEPALIVE_INTERVAL)));
                ready!(timer.poll_unpin(context));
                timer.as_mut().reset(Instant::now() + KEEPALIVE_INTERVAL);
                budget.revoke_overdue_grants();
                // The caller flushes other output, and what remains of this.
                if framed.is_flushed() {
                    framed.queue(&Message::build_keepalive())?;
                    let _ = framed.poll_flush(context)?;
                }
            }
            // A stalled frame above the budget must not stop the downloads.
            *charge = Some(admission.charge_bytes(byte_count.min(budget.get_max_bytes())));
        }
        let initial_count = framed.get_received_frame_count();
        let frame = ready!(framed.poll_receive_frame(context))?;
        let completed = self.incomplete.take_if(|_| framed.get_received_frame_count() > initial_count);
        Poll::Ready(Ok((frame, completed.and_then(|state| Some(state.charge?.with_reservation(state.reservation))))))
    }
}
