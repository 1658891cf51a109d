//! A removal that was confirmed stays in effect, whatever is restored afterwards. One that a gap in the archive has lost binds
//! again once a store has reported it, or once it is repeated.

use crate::history::{Event, Operation, Replica};
use crate::household::Household;
use crate::report::{Category, Report};

pub fn check_removals(household: &Household, report: &mut Report) {
    for event in household.events {
        let Operation::Sync { device, peer: Replica::Cloud, .. } = event.operation else { continue };
        if !household.removals.contains_key(&device) {
            continue;
        }
        let is_in_effect = |removal: &&Event| {
            removal.operation == Operation::DeviceRemoved { device }
                && removal.end_ns < event.start_ns
                && !household.may_lack_removal(removal, event)
        };
        if let Some(removal) = household.events.iter().find(is_in_effect) {
            let message = format!(
                "device {device} synchronized with the cloud at {} ns, although its removal was confirmed at {} ns",
                event.start_ns, removal.end_ns
            );
            report.add_finding(Category::P5, message);
        }
    }
}
