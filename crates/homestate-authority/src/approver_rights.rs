//! Refuses what would let a caller without an approver's rights avoid an approval. The caller's replica may lack the rule.

use homestate_core::{
    DeviceId, Result, Role,
    changes::RecentChanges,
    contract, erasure, membership,
    request::{ProtectedRequest, build_approver_rights_error},
    view::ItemView,
};

use super::members::has_removed_member;

/// `device` has sent `request`. A repetition of a request that has applied passes, because it changes nothing.
pub(super) fn check_protected_request(
    view: &mut dyn ItemView,
    device: DeviceId,
    request: &ProtectedRequest,
) -> Result<()> {
    let purpose = match request {
        ProtectedRequest::Change(id, _) if RecentChanges::load(view)?.find_answer(*id).is_some() => return Ok(()),
        ProtectedRequest::Change(_, request) | ProtectedRequest::Contract(request) => match &**request {
            contract::Request::SetPolicy(_) => "replace the policy",
            contract::Request::Refund { request_id, refund_id, .. } => {
                // The refund itself reports an unknown action, or a restore hold that may yet bring it back.
                let record = contract::resolve_action(view, request_id, device).ok().map(|(_, record)| record);
                let charge = record.as_ref().and_then(|record| record.get_commit()?.charge.as_ref());
                if charge.is_some_and(|charge| charge.refunds.contains_key(refund_id)) {
                    return Ok(());
                }
                "refund an action"
            }
            // Only the budget bounds the spends below an approval's threshold.
            _ => "change a budget",
        },
        ProtectedRequest::Membership(membership::Request::RemoveDevice { device })
            if membership::get_device(view, *device)?.is_some_and(|record| record.is_removed()) =>
        {
            return Ok(());
        }
        // A removal takes an approver's means to deny an action.
        ProtectedRequest::Membership(_) => "remove a device",
        ProtectedRequest::Erasure(erasure::Request::RemoveMember { id, .. }) if has_removed_member(view, *id)? => {
            return Ok(());
        }
        ProtectedRequest::Erasure(erasure::Request::RemoveMember { member, .. }) if is_owner(view, member)? => {
            return Err(build_approver_rights_error("remove an owner"));
        }
        ProtectedRequest::Erasure(_) => "remove a member",
    };
    match contract::get_policy(view)?.kinds.values().any(|kind| kind.approval.is_some()) {
        true => Err(build_approver_rights_error(&format!("{purpose} while the policy has an approval rule"))),
        false => Ok(()),
    }
}

fn is_owner(view: &mut dyn ItemView, member: &str) -> Result<bool> {
    let mut records = membership::list_devices_and_sign_ins(view)?.into_iter();
    Ok(records.any(|record| record.member == member && record.role == Role::Owner)
        || membership::list_invites(view)?.iter().any(|invite| invite.member == member && invite.role == Role::Owner))
}
