//! Whether the user waits for the device's data, which decides how much an idle cloud connection may send.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::backoff::apply_jitter;
use crate::{Device, RandomSource};

/// In the background an idle connection is probed, and a lost one replaced, after 3/4 to all of this. A ping takes up to
/// four packets, so that is at most 12 an hour. It is below the 30 minutes after which a node's kernel sends probes.
const BACKGROUND_INTERVAL: Duration = Duration::from_secs(28 * 60);

/// Selects how often an idle connection is checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ApplicationState {
    /// For a hub, and an application that is in use. The cloud sends a heartbeat every 2 s, so a node that fails
    /// silently delays other devices' writes by less than 4 s.
    #[default]
    Foreground,
    /// Saves the battery. Writes still arrive at once, but with nothing to send the device may take half an hour to
    /// replace a failed connection.
    Background,
}

pub(super) fn draw_background_interval(random: &dyn RandomSource) -> Duration {
    BACKGROUND_INTERVAL / 2 + apply_jitter(BACKGROUND_INTERVAL / 2, random)
}

impl Device {
    /// Call it whenever the application enters or leaves the background. Entering the foreground checks the
    /// connection at once. The state is not stored.
    pub fn set_application_state(&self, state: ApplicationState) {
        self.context.application_state.send_if_modified(|current| std::mem::replace(current, state) != state);
    }

    /// Returns what [`Self::set_application_state`] has last set.
    pub fn get_application_state(&self) -> ApplicationState {
        *self.context.application_state.borrow()
    }
}
