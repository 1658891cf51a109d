//! An erasure removes every put that the cloud had before it, and none that the cloud got after it.
//!
//! The other checks know nothing of these keys. Each is written once, by an [`Operation::ErasablePut`].

use std::collections::BTreeMap;

use crate::history::{Event, Operation};
use crate::report::{Category, Report};

pub fn check_erasures(events: &[Event], report: &mut Report) {
    let final_states = Vec::from_iter(events.iter().filter_map(|event| match &event.operation {
        Operation::ErasableFinalState { device, items, kept_keys } => {
            Some((device, BTreeMap::from_iter(items.iter().cloned()), kept_keys))
        }
        _ => None,
    }));
    let Some((_, items, _)) = final_states.first() else { return };
    for (device, _, _) in final_states.iter().filter(|(_, other_items, _)| other_items != items) {
        report.add_finding(Category::DivergentReplica, format!("device {device} has other erasable items"));
    }
    for put in events {
        let Operation::ErasablePut { key, .. } = &put.operation else { continue };
        let is_kept = final_states.iter().any(|(_, _, kept_keys)| kept_keys.contains(key));
        report.coverage.erased_count += u64::from(!items.contains_key(key));
        if let Some(violation) = find_violation(events, put, items.get(key).copied(), is_kept) {
            report.add_finding(Category::P1, format!("the put of {key:?} {violation}"));
        }
    }
}

/// `conflict` is `None` if the final state lacks `put`.
fn find_violation(events: &[Event], put: &Event, conflict: Option<bool>, is_kept: bool) -> Option<&'static str> {
    let Operation::ErasablePut { key, saved_ns, is_required } = &put.operation else { return None };
    let (mut may_be_erased, mut may_be_late) = (false, false);
    for erasure in events {
        let Operation::Erase { prefix, is_confirmed, deletes_scope } = &erasure.operation else { continue };
        if !key.starts_with(prefix) {
            continue;
        }
        // A restored cloud may get the put only after the erasure.
        let is_restore = |event: &Event| {
            event.operation == Operation::CloudRestored && (put.end_ns..=erasure.end_ns).contains(&event.end_ns)
        };
        let is_certain = *is_confirmed && put.end_ns < erasure.start_ns && !events.iter().any(is_restore);
        match conflict {
            Some(_) if is_certain || *is_confirmed && *deletes_scope => return Some("has survived its erasure"),
            Some(false) if *is_confirmed && *saved_ns < erasure.start_ns => {
                return Some("is concurrent with an erasure, and is not flagged");
            }
            _ => {}
        }
        may_be_erased |= put.start_ns <= erasure.end_ns;
        may_be_late |= *deletes_scope && !is_certain;
    }
    match conflict {
        None if is_kept && !may_be_late => Some("is kept, although it did not follow the deletion of its scope"),
        None if *is_required && !may_be_erased && !is_kept => Some("is lost, and no erasure explains that"),
        _ => None,
    }
}
