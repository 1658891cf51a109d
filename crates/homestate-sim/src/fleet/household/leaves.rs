//! A cohort's leaves and private scopes.

use anyhow::Result;
use homestate::{Item, LeafSubscription, Write};
use homestate_check::history::{Operation, read_clock_ns};

use super::{Household, device::FleetDevice, items::convert_item};
use crate::fleet::{values::format_key, workload::DeviceKind};

/// The member of every device.
pub const MEMBER: &str = "owner";

fn format_scope_name(index: usize) -> String {
    format!("private-{index}")
}

impl Household {
    /// Returns `None` for a full replica. A leaf also subscribes to the first private scope.
    pub(super) fn build_subscription(&self, kind: DeviceKind) -> Option<LeafSubscription> {
        let cohort = self.get_cohort();
        let prefixes = cohort.leaves.get(&kind)?.iter().map(|class| format!("{class}/")).collect();
        Some(LeafSubscription {
            prefixes,
            scopes: (0..cohort.private_scope_count.min(1)).map(format_scope_name).collect(),
        })
    }

    pub(super) fn is_leaf(&self, device: &FleetDevice) -> bool {
        self.get_cohort().leaves.contains_key(&device.plan.kind)
    }

    pub(super) fn holds_class(&self, device: &FleetDevice, class_index: usize) -> bool {
        let name = &self.get_workload().item_classes[class_index].name;
        self.get_cohort().leaves.get(&device.plan.kind).is_none_or(|classes| classes.contains(name))
    }

    /// Creates the scopes on the connected `device`, with items of the first class. The history omits them.
    pub(super) async fn create_private_scopes(&self, device: &FleetDevice) -> Result<()> {
        let (cohort, handle) = (self.get_cohort(), device.require_handle()?);
        for name in (0..cohort.private_scope_count).map(format_scope_name) {
            handle.create_scope(&name, &[MEMBER.to_owned()]).await?;
            let rng = &mut self.fork_rng();
            let build_write =
                |index| Write::put(format_key("item", index), self.context.generators[0].generate_value(rng));
            let writes = Vec::from_iter((0..cohort.private_item_count).map(build_write));
            handle.open_scope(name.as_str())?.save_transaction(&writes)?;
        }
        Ok(())
    }

    /// Fails unless the leaf holds every item of its private scope too.
    pub(super) fn record_leaf_state(&self, device: &FleetDevice, subscription: LeafSubscription) -> Result<()> {
        let (handle, mut items) = (device.require_handle()?, Vec::<Item>::new());
        for prefix in &subscription.prefixes {
            items.extend(handle.list(prefix)?.items);
        }
        for name in &subscription.scopes {
            let item_count = handle.open_scope(name.as_str())?.list("")?.items.len();
            let expected_count = self.get_cohort().private_item_count as usize;
            anyhow::ensure!(item_count == expected_count, "a leaf has {item_count} of {expected_count} private items");
        }
        let (prefixes, items) = (Vec::from_iter(subscription.prefixes), items.iter().map(convert_item).collect());
        self.record(read_clock_ns(), Operation::LeafFinalState { device: device.get_history_index(), prefixes, items });
        self.add_count("leaves", 1);
        Ok(())
    }
}
