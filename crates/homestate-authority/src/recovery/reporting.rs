//! Takes the upload of a session in [`Phase::Reporting`]. No reader sees it before its [merge](super::reupload).

use homestate_core::{
    Result,
    view::ItemView,
    wire::{CloseReason, Message, Writes},
};

use crate::{
    round::Evaluator,
    session::{Phase, Session},
};

impl Evaluator<'_> {
    pub(crate) fn store_reported_writes(
        &mut self,
        session: &mut Session,
        Writes { cursor, batch }: Writes,
    ) -> Result<()> {
        let upload = session.reupload.as_mut().expect("a reporting session has an upload");
        // Another session of the device may have taken over the upload.
        if !self.overlay.contains_cursor(cursor)? || upload.is_replaced(&mut self.overlay)? {
            session.close(CloseReason::Unavailable);
            return Ok(());
        }
        if let Some(error) = self.find_reupload_refusal(&batch, |overlay| upload.is_largest(overlay))? {
            // A rewound store takes no download before its upload is applied.
            session.close(CloseReason::Failed(error));
            return Ok(());
        }
        self.upload_bytes += batch.get_encoded_bytes();
        upload.store_batch(&mut self.overlay, &batch)?;
        session.unconfirmed_replies.push(Message::Staged(batch.versions.iter_last_versions().collect()));
        session.record_upload(&batch);
        Ok(())
    }

    /// Starts the merge of the session's upload.
    pub(crate) fn finish_report(&mut self, session: &mut Session) -> Result<()> {
        if session.reupload.as_ref().expect("a reporting session has an upload").is_replaced(&mut self.overlay)? {
            session.close(CloseReason::Unavailable);
            return Ok(());
        }
        let upload = session.reupload.take().expect("checked above");
        // The backlog ends after the merge.
        session.phase = Phase::ReceivingBacklog;
        session.inbox.push_front(Message::BacklogEnd);
        self.start_reupload(&session.principal, *upload)
    }
}
