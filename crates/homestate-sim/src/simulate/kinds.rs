//! The optional parts of a seed. Each seed draws a subset, because a fault that is always present hides others.

use std::collections::BTreeSet;

use rand::{Rng as _, SeedableRng as _, rngs::SmallRng};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Kind {
    /// Two or three households share the cluster.
    Households,
    /// Devices enroll during the faults.
    Enrollment,
    /// Devices are removed, and keep working.
    Removal,
    /// Stores are replaced by their backups.
    DeviceRestore,
    /// Every second such backup has a copy of the guard, which replaces it. It needs `device-restore`, and has no effect
    /// with `cloud-restore`, whose hold would await the lost guard's holder.
    GuardRestore,
    /// A store is copied without its guard, and both keep working.
    DeviceCopy,
    /// Parts of a store are overwritten or cut off, with its unsent writes and held actions.
    DeviceDamage,
    /// The cloud is restored from an archive that lags or is unavailable.
    CloudRestore,
    /// The archive fails and the cloud is restored about every 3 s. It implies `cloud-restore`.
    RestoreCycle,
    /// Most restores are of one shard, from a replica that may be ahead of the archive.
    ShardRestore,
    /// The operator overrides restore holds, and removes devices that they await.
    Override,
    /// A device's restore and the cloud's may lose the same period.
    CombinedLoss,
    /// Households are deleted, and restored by name. It needs `cloud-restore`.
    Deletion,
    /// After a cloud restore the previous cluster keeps serving devices.
    OldCluster,
    /// The cloud service reads, writes and submits actions.
    Service,
    /// Actions wait for other devices.
    FreshFrom,
    Refund,
    /// The operator revokes all escrowed shares, and allows them again.
    Directive,
    /// One server's files get flipped bits, or are cut or removed.
    ServerDamage,
    /// Any number of servers' clocks are in 1970 or a year ahead.
    ServerClock,
    /// A server can open no file for a while.
    DescriptorLimit,
    /// After the faults each node that is safe to stop is restarted, often beside a dead or paused one.
    RollingRestart,
    /// After the faults a shard is added, often beside a dead or paused node.
    ShardAddition,
    /// After the faults a running, dead or stolen node is replaced, and all nodes lose power as soon as that is done.
    NodeReplacement,
    /// Duplicate records become summaries within about a second.
    Summaries,
    /// The operator protects prefixes while the devices write to them. It replaces the devices' workload, and combines
    /// only with the kinds that lose no store and waive no report.
    Policy,
    /// The operator writes off any device's share, and changes the budget's period.
    Ledger,
    /// Every second device is a leaf, whose subscription changes. It does not combine with `policy`.
    Leaves,
    /// A restore of the cluster lacks the last uploads of the archive, and with them the cursors of leaves. It needs `restore-cycle`.
    ArchiveGap,
    /// Devices also submit groups, sequences, schedules and actions that need an approval, with `writes_on_success`.
    Family,
    /// Half of the devices write and submit actions in private scopes, and the others must not learn of it. One seed in
    /// 16 runs a second time with it.
    Scopes,
    /// Devices and the operator erase prefixes, delete scopes and remove a member. It does not combine with `policy`.
    Erasure,
    /// Disks fall below their reserve or hang, and the links to a server are slow. No seed draws it.
    Degradation,
    /// Stores under repair read and write items. No seed draws it.
    RepairUse,
}

#[derive(Clone, Debug, Default)]
pub struct Kinds(pub BTreeSet<Kind>);

impl Kinds {
    pub fn draw(random: &mut SmallRng) -> Self {
        use Kind::*;
        let shares = [
            (Households, 0.2),
            (Enrollment, 0.4),
            (Removal, 0.35),
            (DeviceRestore, 0.3),
            (DeviceCopy, 0.2),
            (DeviceDamage, 0.2),
            (CloudRestore, 0.3),
            (RestoreCycle, 0.2),
            (ShardRestore, 0.2),
            (Override, 0.25),
            (CombinedLoss, 0.3),
            (Deletion, 0.15),
            (OldCluster, 0.5),
            (Service, 0.4),
            (FreshFrom, 0.3),
            (Refund, 0.3),
            (Directive, 0.2),
            (ServerDamage, 0.3),
            (ServerClock, 0.2),
            (NodeReplacement, 0.1),
            (DescriptorLimit, 0.15),
            (RollingRestart, 0.08),
            (ShardAddition, 0.05),
        ];
        let mut kinds: BTreeSet<_> =
            shares.into_iter().filter(|(_, share)| random.random_bool(*share)).map(|(kind, _)| kind).collect();
        let mut random = random.clone();
        kinds.extend(
            [(Summaries, 0.25), (GuardRestore, 0.5)]
                .into_iter()
                .filter(|(_, share)| random.random_bool(*share))
                .map(|(kind, _)| kind),
        );
        Self(kinds)
    }

    /// Adds a subset of the kinds that [`Self::draw`] omits. It has a generator of its own, so that a seed with these kinds
    /// in `--add-kinds` runs the same scenario.
    pub fn add_features(&mut self, seed: u64) {
        use Kind::*;
        let mut random = SmallRng::seed_from_u64(!seed);
        let gap_share = if self.contains(RestoreCycle) { 0.4 } else { 0.0 };
        let shares =
            [(Leaves, 0.5), (Family, 0.5), (Scopes, 0.5), (Erasure, 0.5), (Ledger, 0.3), (ArchiveGap, gap_share)];
        self.0.extend(shares.into_iter().filter(|(_, share)| random.random_bool(*share)).map(|(kind, _)| kind));
    }

    /// Returns [`Kind::Policy`] with those of these kinds that it combines with.
    pub fn list_with_policy(&self) -> Vec<Kind> {
        use Kind::*;
        let excluded = [Removal, DeviceRestore, DeviceCopy, DeviceDamage, Override, CombinedLoss, Deletion];
        self.0.iter().copied().filter(|kind| !excluded.contains(kind)).chain([Policy]).collect()
    }

    pub fn contains(&self, kind: Kind) -> bool {
        self.0.contains(&kind) || kind == Kind::CloudRestore && self.0.contains(&Kind::RestoreCycle)
    }
}
