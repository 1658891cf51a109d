//! Sends the store's [`Overwrite`]s to the authority, behind their successors.

use homestate_core::{
    self as core,
    request::{Overwrite, Request, Response},
    sync::Session,
    wire::Features,
};

use crate::{Result, Store};

#[derive(Debug, Default)]
pub(super) struct OverwriteSender {
    /// The unanswered request, with its id.
    request: Option<(u64, Vec<Overwrite>)>,
    /// A later session repeats the request.
    has_failed: bool,
}

impl OverwriteSender {
    pub fn get_request_id(&self) -> Option<u64> {
        self.request.as_ref().map(|(id, _)| *id)
    }

    /// `session` is one with the cloud.
    pub fn send_request(&mut self, store: &Store, session: &mut Session) -> Result<()> {
        if self.request.is_none() && !self.has_failed && session.has_feature(Features::OVERWRITES) {
            let mut overwrites = store.list_overwrites()?;
            overwrites.truncate(Overwrite::MAX_PER_REQUEST);
            if !overwrites.is_empty() {
                self.request = Some((session.send_request(Request::Overwrite(overwrites.clone())), overwrites));
            }
        }
        Ok(())
    }

    /// Takes the answer to [`Self::get_request_id`].
    pub fn handle_response(&mut self, store: &Store, result: core::Result<Response>) -> Result<()> {
        self.has_failed = result.is_err();
        let request = self.request.take().filter(|_| result.is_ok());
        request.map_or(Ok(()), |(_, overwrites)| store.delete_overwrites(overwrites))
    }
}
