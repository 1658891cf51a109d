//! A request of the operator or of the server itself, repeated until an authority answers it.

use anyhow::Result;
use homestate_core::{
    Principal, Role,
    request::{Request, Response},
    wire::Message,
};

use super::cloud::{Cloud, CloudSession};

const RESPONSE_TIMEOUT_MS: u64 = 1_000;

pub struct OperatorRequest {
    request: Request,
    /// The session of the current attempt, and when it was opened.
    attempt: Option<(CloudSession, u64)>,
}

impl OperatorRequest {
    /// Sends the first attempt, if there is an authority.
    pub fn send(request: Request, cloud: &mut Cloud) -> Self {
        let attempt = cloud.open_session(Principal::for_cloud(Role::Owner)).map(|session| {
            cloud.send_message(session, Message::Request { id: 0, request: request.clone() });
            (session, cloud.world.now_ms)
        });
        Self { request, attempt }
    }

    /// An attempt that times out keeps its session, so it may still be evaluated after a later one.
    pub fn poll_response(&mut self, cloud: &mut Cloud) -> Result<Option<Response>> {
        if let Some((session, opened_ms)) = self.attempt {
            if let Some(Message::Response { result, .. }) = cloud.poll_message(session)? {
                cloud.close_session(session);
                return Ok(Some(result?));
            }
            if cloud.is_session_open(session) && cloud.world.now_ms - opened_ms < RESPONSE_TIMEOUT_MS {
                return Ok(None);
            }
        }
        *self = Self::send(self.request.clone(), cloud);
        Ok(None)
    }
}
