//! Keeps the list of the household's leaves, and admits their sessions.

use homestate_core::{
    DeviceId, Error, Result,
    leaf::{LEAVES_KEY, LeafMode},
    quota,
    restore::{self, Input},
    system,
    wire::{Hello, Message},
};

use super::{recovery::read_report_progress, round::Evaluator, session::Session};

/// A usage of at most the quota divided by this is reported as 0, because only an upper bound of it is cheap to get.
const MIN_USAGE_DIVISOR: u64 = 16;

impl Evaluator<'_> {
    /// Records whether `device` is a leaf.
    pub(super) fn set_leaf(&mut self, device: DeviceId, is_leaf: bool) -> Result<()> {
        let leaves = &mut self.household.leaves;
        let has_changed = if is_leaf { leaves.0.insert(device) } else { leaves.0.remove(&device) };
        if !has_changed {
            return Ok(());
        }
        self.overlay.replace_authority_only_item(LEAVES_KEY, Some(system::encode_value(leaves)?))?;
        if is_leaf { self.apply_restore_input(Input::Leaf(device)) } else { Ok(()) }
    }

    /// Fails if a leaf's store would upload its log, which would retire every item that it lacks.
    pub(super) fn check_replica_kind(&mut self, device: DeviceId, hello: &Hello) -> Result<()> {
        match (&hello.leaf, &hello.reupload) {
            (Some(_), Some(_)) => Err(Error::Protocol("a leaf never uploads its log".to_owned())),
            // A restore may have lost the declaration.
            (Some(_), None) => self.set_leaf(device, true),
            (None, _) if self.household.leaves.0.contains(&device) => Err(Error::PermissionDenied(format!(
                "device {device} joined as a leaf, and its store has lost its subscription; export it, and join again"
            ))),
            (None, _) => Ok(()),
        }
    }

    /// Tells a leaf how full the household is, which its own items do not show.
    pub(super) fn report_quota_usage(&mut self, session: &mut Session) -> Result<()> {
        if session.archive_wait.is_leaf {
            let min_bytes = quota::get_quota_bytes(&mut self.overlay)? / MIN_USAGE_DIVISOR;
            let used_bytes = self.overlay.log.count_live_bytes(min_bytes)?;
            let used_bytes = if used_bytes > min_bytes { used_bytes + self.overlay.count_raw_bytes() } else { 0 };
            session.push_reply(Message::QuotaUsage { used_bytes });
        }
        Ok(())
    }

    /// Returns `None` if `hello` is evaluated again later: a diverged leaf replaces its log only after the merge of its report.
    /// Fails while another report may still bring back what the leaf shows.
    pub(super) fn admit_leaf_reload(&mut self, session: &mut Session, hello: Hello) -> Result<Option<Hello>> {
        if hello.leaf.as_ref().is_none_or(|leaf| leaf.mode != LeafMode::Diverged) {
            return Ok(Some(hello));
        }
        if !session.has_leaf_report {
            session.deferred_hello = Some(Box::new(hello));
            session.push_reply(Message::Staged(read_report_progress(&mut self.overlay, session.principal.device)?));
            return Ok(None);
        }
        if self.start_leaf_merge()? {
            session.inbox.push_front(Message::Hello(hello));
            return Ok(None);
        }
        let blockers = restore::list_leaf_blockers(&mut self.overlay)?;
        if blockers.is_empty() {
            return Ok(Some(hello));
        }
        Err(Error::PermissionDenied(format!(
            "after a cloud restore, a leaf whose log it has lost cannot sync until these devices have: {}",
            Vec::from_iter(blockers.iter().map(DeviceId::to_string)).join(", ")
        )))
    }
}
