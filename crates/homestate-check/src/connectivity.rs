//! When each device could communicate, and so the earliest time at which data can have moved.

use rustc_hash::FxHashMap;

use crate::history::{DeviceIndex, Event, Operation, Replica};

/// The time of something that never happens.
pub const NEVER: u64 = u64::MAX;

#[derive(Clone, Copy)]
struct LinkChange {
    time_ns: u64,
    cloud: bool,
    peers: bool,
}

/// The recorded link changes of every device, in time order.
pub struct Connectivity(FxHashMap<DeviceIndex, Vec<LinkChange>>);

impl Connectivity {
    pub fn build(events: &[Event]) -> Self {
        let mut changes = FxHashMap::<_, Vec<_>>::default();
        for event in events {
            if let Operation::Connectivity { device, cloud, peers } = event.operation {
                changes.entry(device).or_default().push(LinkChange { time_ns: event.end_ns, cloud, peers });
            }
        }
        for device_changes in changes.values_mut() {
            device_changes.sort_by_key(|change| change.time_ns);
        }
        Self(changes)
    }

    /// Returns the first time from `from_ns` on at which `device` may have a link to the cloud.
    pub fn find_cloud_link(&self, device: DeviceIndex, from_ns: u64) -> u64 {
        self.find_link(device, from_ns, |change| change.cloud)
    }

    /// Returns the first time from `from_ns` on at which `device` may have any link.
    pub fn find_any_link(&self, device: DeviceIndex, from_ns: u64) -> u64 {
        self.find_link(device, from_ns, |change| change.cloud || change.peers)
    }

    /// Returns the earliest time at which data that `source` created at `created_ns` can be on
    /// `target`.
    pub fn find_earliest_arrival(&self, source: Replica, target: Replica, created_ns: u64) -> u64 {
        if source == target {
            return created_ns;
        }
        [source, target].into_iter().fold(created_ns, |time_ns, replica| match replica {
            Replica::Device(device) => self.find_any_link(device, time_ns),
            _ => time_ns,
        })
    }

    fn find_link(&self, device: DeviceIndex, from_ns: u64, has_link: fn(&LinkChange) -> bool) -> u64 {
        let changes = self.0.get(&device).map_or(&[][..], Vec::as_slice);
        let next = changes.partition_point(|change| change.time_ns < from_ns);
        if next == 0 || has_link(&changes[next - 1]) {
            return from_ns;
        }
        changes[next..].iter().find(|change| has_link(change)).map_or(NEVER, |change| change.time_ns)
    }
}
