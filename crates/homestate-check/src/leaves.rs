//! P1 on what a leaf holds. Its reads are checked as any replica's.

use crate::history::{Item, Operation};
use crate::household::Household;
use crate::report::{Category, Report};

/// Checks that each leaf's final state is the subscribed part of a full replica's.
pub fn check_leaves(household: &Household, report: &mut Report) {
    let full_items = household.events.iter().find_map(|event| match &event.operation {
        Operation::FinalState { items, .. } => items.as_ref(),
        _ => None,
    });
    for event in household.events {
        let Operation::LeafFinalState { device, prefixes, items } = &event.operation else { continue };
        let Some(full_items) = full_items else {
            return report.add_finding(Category::InvalidHistory, "no full replica has a final state".to_owned());
        };
        report.coverage.final_state_count += 1;
        let is_subscribed = |item: &&Item| prefixes.iter().any(|prefix| item.key.starts_with(prefix));
        let (held, expected) =
            (normalize_items(items.iter()), normalize_items(full_items.iter().filter(is_subscribed)));
        let extra = held.iter().find(|item| !expected.contains(item));
        if let Some(Item { key, .. }) = extra.or_else(|| expected.iter().find(|item| !held.contains(item))) {
            report.add_finding(
                Category::DivergentReplica,
                format!("leaf {device} differs from the full replicas at {key:?}"),
            );
        }
    }
}

/// Omits the absent items, and orders the versions.
fn normalize_items<'a>(items: impl Iterator<Item = &'a Item>) -> Vec<Item> {
    let mut items =
        Vec::from_iter(items.filter(|item| item.versions.iter().any(|(_, value)| value.is_some())).cloned());
    items.iter_mut().for_each(|item| item.versions.sort_unstable());
    items
}
