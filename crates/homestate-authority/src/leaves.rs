//! Keeps the list of the household's leaves, and admits their sessions.

use homestate_core::{
    DeviceId, Error, Result,
    leaf::{LEAVES_KEY, LeafMode},
    restore::{self, Input},
    system,
    wire::Hello,
};

use super::round::Evaluator;

impl Evaluator<'_> {
    /// Records whether `device` is a leaf. No restore awaits one.
    pub(super) fn set_leaf(&mut self, device: DeviceId, is_leaf: bool) -> Result<()> {
        let leaves = &mut self.household.leaves;
        let has_changed = if is_leaf { leaves.0.insert(device) } else { leaves.0.remove(&device) };
        if !has_changed {
            return Ok(());
        }
        self.overlay.replace_authority_only_item(LEAVES_KEY, Some(system::encode_value(leaves)?))?;
        if is_leaf { self.apply_restore_input(Input::Enrollment(device)) } else { Ok(()) }
    }

    /// Fails if a leaf's store would report, which would retire every item that it lacks.
    pub(super) fn check_replica_kind(&mut self, device: DeviceId, hello: &Hello) -> Result<()> {
        match (&hello.leaf, &hello.reupload) {
            (Some(_), Some(_)) => Err(Error::Protocol("a leaf never reports".to_owned())),
            // A restore may have lost the declaration.
            (Some(_), None) => self.set_leaf(device, true),
            (None, _) if self.household.leaves.0.contains(&device) => Err(Error::PermissionDenied(format!(
                "device {device} joined as a leaf, and its store has lost its subscription; export it, and join again"
            ))),
            (None, _) => Ok(()),
        }
    }

    /// Fails if a leaf would replace its log while a report may still bring back what it shows.
    pub(super) fn check_leaf_reload(&mut self, hello: &Hello) -> Result<()> {
        if hello.leaf.as_ref().is_some_and(|leaf| leaf.mode == LeafMode::Diverged)
            && let Some(cause) = restore::get_hold_cause(&mut self.overlay)?
        {
            let restriction = "a leaf whose log it has lost cannot sync";
            return Err(Error::PermissionDenied(format!(
                "until the hold after a cloud restore ends, {restriction}; {}",
                cause.detail
            )));
        }
        Ok(())
    }
}
