//! Tells a device whether a large submission has arrived, so that it need not send it in every short session.

use super::{
    ActionId, ActionRecord, ContentHash, Decision, GateReply, Permit, Response, build_missing_payload_cause,
    get_record_or_hold,
    group::list_held_members,
    hold::{self, Condition, HoldIndex},
    is_same_content,
};
use crate::{Error, Result, request::Context, wire::resumption::MIN_PREVIEWED_BYTES};

/// Answers [`super::Request::FindSubmission`], and changes nothing.
pub(super) fn find_submission(
    context: &mut Context<'_>,
    id: &ActionId,
    content_hash: &ContentHash,
) -> Result<Response> {
    let group_members = list_held_members(context, id)?;
    let (view, now_ms) = (&mut *context.transaction, context.now_ms);
    let build_error = || Error::NotFound(format!("the submission of action {:?}", id.request_id));
    let record = get_record_or_hold(view, id)?.filter(|record| is_same_content(&record.content_hash, content_hash));
    let record = record.ok_or_else(build_error)?;
    if record.is_held() {
        // The submitter learns the deadline of a recall from its submission, and a restore may have lost the content.
        let condition = HoldIndex::load(view)?.get_entry(id).map(|entry| entry.condition);
        if matches!(condition, None | Some(Condition::Recall { .. })) || hold::get_content(view, id)?.is_none() {
            return Err(build_error());
        }
    }
    let lacks_payload = |record: &ActionRecord| matches!(&record.decision, Decision::Held(hold) if hold.cause == build_missing_payload_cause());
    if lacks_payload(&record) || group_members.iter().any(|(_, member)| lacks_payload(member)) {
        return Err(build_error());
    }
    // A reply cannot be resumed, and the log can.
    if postcard::experimental::serialized_size(&record)? >= MIN_PREVIEWED_BYTES {
        return Ok(Response::Done { position: view.get_knowledge()?.cursor.position, now_ms });
    }
    let reply = match record.is_held() {
        true => GateReply::Held { record, decision_delay_ms: None },
        false => GateReply::Decided { record, permit: Permit::None },
    };
    Ok(Response::Gate { reply, now_ms })
}
