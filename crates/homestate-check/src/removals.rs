//! A removal that was confirmed stays in effect, whatever is restored afterwards.

use crate::history::{Operation, Replica};
use crate::household::Household;
use crate::report::{Category, Report};

pub fn check_removals(household: &Household, report: &mut Report) {
    for event in household.events {
        if let Operation::Sync { device, peer: Replica::Cloud, .. } = event.operation
            && let Some(removal) = household.removals.get(&device).filter(|removal| removal.end_ns < event.start_ns)
        {
            let message = format!(
                "device {device} synchronized with the cloud at {} ns, although its removal was confirmed at {} ns",
                event.start_ns, removal.end_ns
            );
            report.add_finding(Category::P5, message);
        }
    }
}
