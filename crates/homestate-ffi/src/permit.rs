//! Keeps a foreign handler from starting after its permit.
//!
//! A thread that enters the JVM waits for a running garbage collection, so the generated Kotlin code checks the deadline
//! again (see `uniffi.toml`). Python has a check of its own, and Swift has no runtime to wait for.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
};

use homestate::{Clock, SystemClock};
use homestate_core::contract::Outcome;

use crate::{
    Effect, EffectHandler, EffectResult,
    error::{HomestateError, Result},
};

#[derive(Clone, Copy)]
pub struct PermitDeadline(pub u64);

uniffi::custom_newtype!(PermitDeadline, u64);

impl PermitDeadline {
    fn has_passed(self) -> bool {
        self.0 <= SystemClock.get_boot_time().uptime_ms
    }
}

thread_local! {
    /// The result of this thread's first [`check_permit_deadline`]. A handler may be running at a later one.
    static IS_START_LATE: Cell<Option<bool>> = const { Cell::new(None) };
}

/// For the generated code only, which calls it as the last step before an effect handler.
#[uniffi::export]
fn check_permit_deadline(deadline_uptime_ms: u64) -> Result<u64> {
    let is_late = IS_START_LATE.get().unwrap_or_else(|| PermitDeadline(deadline_uptime_ms).has_passed());
    IS_START_LATE.set(Some(is_late));
    if is_late {
        return Err(HomestateError::Unavailable("the effect is not run, because its permit has expired".to_owned()));
    }
    Ok(deadline_uptime_ms)
}

/// Calls `handler` unless the permit of `effect` has expired. Each call needs a thread of its own.
pub(crate) fn call_handler(handler: &dyn EffectHandler, effect: Effect) -> EffectResult {
    let build_result = |outcome| EffectResult { outcome, charged: None, result_json: None };
    if effect.deadline_uptime_ms.is_some_and(PermitDeadline::has_passed) {
        return build_result(Outcome::NotRun);
    }
    // UniFFI turns a foreign exception into a panic.
    catch_unwind(AssertUnwindSafe(|| handler.run_effect(effect))).unwrap_or_else(|_| {
        build_result(if IS_START_LATE.get() == Some(true) { Outcome::NotRun } else { Outcome::Unknown })
    })
}
