//! Which responses the client had when it made a call.
//!
//! A response counts for a call if it was written before the call arrived, and if its request was not cancelled.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use rmcp::model::RequestId;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum DeliveryState {
    #[default]
    Pending,
    Written,
    /// The client should ignore the response, even if that was written.
    Cancelled,
}

/// The progress of one call's response.
#[derive(Default)]
pub struct Delivery {
    /// The call's number in the order of arrival.
    pub sequence: u64,
    /// With the `sequence` of the last call that had arrived when the state was set.
    state: Mutex<(DeliveryState, u64)>,
}

impl Delivery {
    /// Returns the state that applies to `later_call`.
    pub fn get_state(&self, later_call: &Self) -> DeliveryState {
        match *self.state.lock() {
            (DeliveryState::Written, last_sequence) if later_call.sequence <= last_sequence => DeliveryState::Pending,
            (state, _) => state,
        }
    }
}

#[derive(Default)]
pub struct DeliveryTracker {
    last_sequence: u64,
    deliveries: HashMap<RequestId, Weak<Delivery>>,
}

impl DeliveryTracker {
    pub fn add_call(&mut self, id: RequestId) -> Arc<Delivery> {
        self.last_sequence += 1;
        let delivery = Arc::new(Delivery { sequence: self.last_sequence, ..Delivery::default() });
        if self.deliveries.len() == self.deliveries.capacity() {
            self.deliveries.retain(|_, delivery| delivery.strong_count() > 0);
        }
        self.deliveries.insert(id, Arc::downgrade(&delivery));
        delivery
    }

    /// A cancellation is final, so it ends the tracking.
    pub fn set_state(&mut self, id: &RequestId, state: DeliveryState) {
        if let Some(delivery) = self.deliveries.get(id).and_then(Weak::upgrade) {
            *delivery.state.lock() = (state, self.last_sequence);
        }
        if state == DeliveryState::Cancelled {
            self.deliveries.remove(id);
        }
    }
}
