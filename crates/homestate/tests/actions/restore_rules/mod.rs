//! The rules of a cloud restore. Each test is the shortest trace that breaks a promise without its rule.

mod activation;
mod archive;
mod damaged_stores;
mod effects;
mod erasures;
mod leaves;
mod membership_changes;
mod overrides;
mod reports;
mod round_sizes;
mod settings;

use homestate::{
    CloseReason, Error, Role, Version,
    action::{Action, Executor, Outcome, Reason},
};
use homestate_core::{
    self as core, DeviceId,
    contract::{self, ActionId, EffectState},
    item::{CausalContext, PreparedWrite},
    membership,
    request::{Request, Response},
    restore::{self, ArchiveProgress},
    view::ItemView,
    wire::Message,
};

use self::archive::*;
use crate::world::*;

const OVERRIDE: Request = Request::Restore(restore::Request::OverrideHold);

fn pay(world: &mut ArchivedWorld, index: usize) {
    assert_committed(&world.submit_and_sync(index, build_payment("first")));
    assert_eq!(world.effects.len(), 1);
}

/// The laptop repeats the payment, which is held until the store `index` has reported.
fn assert_repeat_waits_for(world: &mut ArchivedWorld, index: usize) {
    assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
    world.sync(index);
    assert_repeat_is_duplicate(world);
}

fn assert_repeat_is_duplicate(world: &mut ArchivedWorld) {
    assert_refused(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::Duplicate);
    assert_eq!(world.effects.len(), 1);
}
