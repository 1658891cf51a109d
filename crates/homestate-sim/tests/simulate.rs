//! The deterministic simulator, on fixed seeds.

use std::{
    num::{NonZeroU64, NonZeroUsize},
    process::Command,
};

use homestate_sim::simulate::{Kind, Leak, Options, run_seeds};
use serde_json::Value;

const FAILED_SEEDS: &str = include_str!("fixtures/failed-seeds.txt");

#[test]
fn fixed_seeds_violate_no_promise_and_reach_the_rare_paths() {
    let summary = run_seeds(0, 200, 2, &Options::default());
    assert_eq!((summary.seed_count, summary.violation_count), (200, 0), "{:#?}", summary.failures);
    let expected_events = [
        "checked.final_conflict_count",
        "checked.ledger_count",
        "checked.linearized_commit_count",
        "checked.offline_spend_count",
        "checked.privacy",
        "checked.private_effect",
        "checked.summarized_action_count",
        "cloud.damaged_file",
        "cloud.deletion",
        "cloud.descriptor_limit",
        "cloud.directive",
        "cloud.household_restore",
        "cloud.override",
        "cloud.restore_after_device_restore",
        "cloud.shard_restore",
        "cloud.waived_decision",
        "device.removal_during_hold",
        "device.restore_during_hold",
        "service.repeated_write",
        "sync.deleted_household_refused",
        "cloud.next_budget_period",
        "cloud.node_replacement",
        "cloud.old_cluster_keeps_running",
        "cloud.purge",
        "cloud.repeated_restore",
        "cloud.wrong_clock",
        "device.copy",
        "device.copy_with_held_action",
        "device.guard_restore",
        "device.damage",
        "device.late_enrollment",
        "device.lost_action",
        "device.lost_writes",
        "gate.fresh_from",
        "gate.refund",
        "service.action",
        "service.retry_after_restore",
        "service.write",
        "sync.old_cluster_rejected",
        "sync.refused_for_overload",
        "cloud.restore",
        "device.crash_during_effect",
        "device.removal",
        "device.restore",
        "device.restore_with_undecided_action",
        "gate.cancelled",
        "gate.duplicate",
        "gate.expired",
        "gate.over_budget",
        "gate.stale_read",
        "message.out_of_band_ledgers",
        "message.fragment",
        "message.frame_progress",
        "message.packed",
        "message.remainder",
        "message.staged",
        "operator.node_revocation",
        "operator.restart",
        "operator.restart_refused",
        "operator.shard_addition_refused",
        "outbox.deduplicated_retry",
        "outbox.dispatcher_crash",
        "outcome.not_run.cancelled",
        "outcome.not_run.expired",
        "outcome.not_run.no_handler",
        "outcome.not_run.stale_read",
        "sync.diverged",
        "sync.peer",
        "sync.removed_device_refused",
        "sync.rewound",
    ];
    for name in expected_events {
        assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
    }
    assert!(summary.counts["cloud.host_started"] > 2 * summary.seed_count);
}

#[test]
fn all_features_together_violate_no_promise() {
    let summary = run_seeds(0, 60, 2, &Options { all_features: true, ..Options::default() });
    assert_eq!((summary.seed_count, summary.violation_count), (60, 0), "{:#?}", summary.failures);
    for name in [
        "archive.gap",
        "checked.erased_count",
        "checked.leaf_count",
        "checked.privacy",
        "checked.relation_count",
        "ledger.period_change",
        "policy.change",
    ] {
        assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
    }
}

#[test]
fn two_repairs_during_a_restore_hold_end_in_time() {
    assert_eq!(run_seeds(2630004895, 1, 1, &Options { all_features: true, ..Options::default() }).failures, [].into());
}

#[test]
fn restore_hold_ends_in_time_with_the_smallest_reads_and_batches() {
    assert_eq!(run_seeds(3100014740, 1, 1, &Options { all_features: true, ..Options::default() }).failures, [].into());
}

#[test]
fn write_of_an_author_that_a_replaced_cluster_does_not_know_is_flagged() {
    let kinds = Some(vec![Kind::Policy, Kind::OldCluster, Kind::RestoreCycle, Kind::Enrollment]);
    for seed in [4100000073, 4100000190, 4100000248] {
        assert_eq!(run_seeds(seed, 1, 1, &Options { kinds: kinds.clone(), ..Options::default() }).failures, [].into());
    }
}

#[test]
fn stores_under_repair_read_and_write_without_a_violation() {
    let summary = run_seeds(
        100,
        20,
        2,
        &Options { kinds: Some(vec![Kind::DeviceDamage, Kind::RepairUse]), ..Options::default() },
    );
    assert_eq!((summary.seed_count, summary.violation_count), (20, 0), "{:#?}", summary.failures);
}

#[test]
fn put_that_a_repair_reports_after_an_erasure_is_flagged() {
    assert_eq!(run_seeds(2640000849, 1, 1, &Options { all_features: true, ..Options::default() }).failures, [].into());
}

#[test]
fn full_sync_uploads_an_outcome_that_is_reported_during_its_last_pass() {
    assert_eq!(run_seeds(2800006113, 1, 1, &Options { all_features: true, ..Options::default() }).failures, [].into());
}

#[test]
fn rounds_that_are_full_after_one_step_violate_no_promise() {
    let summary = run_seeds(0, 40, 2, &Options { max_round_bytes: Some(NonZeroU64::MIN), ..Options::default() });
    assert_eq!((summary.seed_count, summary.violation_count), (40, 0), "{:#?}", summary.failures);
}

#[test]
fn paced_erasures_in_full_rounds_with_leaves_and_a_lagging_archive_violate_no_promise() {
    let kinds = Some(vec![Kind::Erasure, Kind::Scopes, Kind::Leaves, Kind::CloudRestore]);
    let summary = run_seeds(0, 20, 2, &Options { kinds, max_round_bytes: Some(NonZeroU64::MIN), ..Options::default() });
    assert_eq!((summary.seed_count, summary.violation_count), (20, 0), "{:#?}", summary.failures);
    assert!(summary.counts.get("leaf.subscription") > Some(&0), "{:#?}", summary.counts);
}

#[test]
fn batches_of_one_transaction_violate_no_promise_and_keep_entries_small() {
    let build_options = |max_entry_bytes| Options {
        max_round_bytes: Some(NonZeroU64::MIN),
        max_batch_bytes: Some(NonZeroUsize::MIN),
        max_entry_bytes: Some(max_entry_bytes),
        ..Options::default()
    };
    let summary = run_seeds(0, 40, 2, &build_options(64 << 10));
    assert_eq!((summary.seed_count, summary.violation_count), (40, 0), "{:#?}", summary.failures);
    for name in
        ["message.overtaking_submission", "message.required_part", "message.shared_backlog", "message.upload_pause"]
    {
        assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
    }
    assert!(format!("{:?}", run_seeds(0, 2, 2, &build_options(1)).failures).contains("above max_entry_bytes"));
}

#[test]
fn erasures_remove_what_preceded_them_and_nothing_else() {
    let options = Options { add_kinds: vec![Kind::Erasure], ..Options::default() };
    let summary = run_seeds(0, 60, 2, &options);
    assert_eq!((summary.seed_count, summary.violation_count), (60, 0), "{:#?}", summary.failures);
    for name in ["checked.erased_count", "erasure.prefix", "erasure.scope", "erasure.kept_write", "erasure.store"] {
        assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
    }
}

#[test]
fn slow_links_and_hung_or_full_disks_violate_no_promise() {
    let summary = run_seeds(0, 40, 2, &Options { add_kinds: vec![Kind::Degradation], ..Options::default() });
    assert_eq!((summary.seed_count, summary.violation_count), (40, 0), "{:#?}", summary.failures);
    for name in ["cloud.slow_link", "cloud.hung_disk", "sync.refused_for_disk_space"] {
        assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
    }
}

#[test]
fn leaves_violate_no_promise() {
    let summary = run_seeds(0, 60, 2, &Options { add_kinds: vec![Kind::Leaves], ..Options::default() });
    assert_eq!((summary.seed_count, summary.violation_count), (60, 0), "{:#?}", summary.failures);
    let leaf_events = ["checked.leaf_count", "leaf.peer_obstacle", "leaf.subscription", "leaf.unsubscription"];
    for name in leaf_events.into_iter().chain(["cloud.purge", "cloud.restore", "device.damage"]) {
        assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
    }
}

#[test]
fn leaves_recover_from_gaps_in_the_archive() {
    let kinds = Some(vec![Kind::Leaves, Kind::RestoreCycle, Kind::ArchiveGap]);
    let summary = run_seeds(0, 30, 2, &Options { kinds, ..Options::default() });
    assert_eq!((summary.seed_count, summary.violation_count), (30, 0), "{:#?}", summary.failures);
    assert!(summary.counts["archive.gap"] > 0 && summary.counts["leaf.waits_for_hold"] > 0);
}

#[test]
fn gaps_that_lose_an_enrollment_or_a_sent_webhook_pass() {
    let kinds =
        vec![Kind::Leaves, Kind::RestoreCycle, Kind::ArchiveGap, Kind::Service, Kind::Enrollment, Kind::DeviceDamage];
    let options = Options { kinds: Some(kinds), ..Options::default() };
    for seed in [116, 1008] {
        assert_eq!(run_seeds(seed, 1, 1, &options).failures, [].into());
    }
}

#[test]
fn seeds_with_a_gap_and_an_override_pass() {
    use Kind::*;
    let kinds = [RestoreCycle, ArchiveGap, Service, Leaves, DeviceRestore, CombinedLoss, Override];
    let kinds = Some([&kinds[..], &[Removal, Enrollment, OldCluster]].concat());
    let listed = Options { kinds, ..Options::default() };
    let add_kinds = vec![Leaves, Erasure, ArchiveGap, RestoreCycle, DeviceDamage];
    let drawn = Options { all_features: true, add_kinds, ..Options::default() };
    for (seeds, options) in
        [(&[4600000374, 4600000377][..], listed), (&[2700002077, 2700002168, 2700002399, 2700002453], drawn)]
    {
        seeds.iter().for_each(|&seed| assert_eq!(run_seeds(seed, 1, 1, &options).failures, [].into()));
    }
}

#[test]
fn gap_without_a_waiver_gives_the_writes_of_a_commit_new_versions() {
    let options =
        Options { kinds: Some(vec![Kind::RestoreCycle, Kind::ArchiveGap, Kind::Service]), ..Options::default() };
    let summaries = [55, 90, 326, 414].map(|seed| run_seeds(seed, 1, 1, &options));
    summaries.iter().for_each(|summary| assert_eq!(summary.failures, [].into()));
    assert!(summaries.iter().any(|summary| summary.counts.contains_key("cloud.reapplied_writes")));
}

#[test]
fn spent_is_exact_after_write_offs_and_changes_of_the_period() {
    let kinds = Some(vec![Kind::Ledger, Kind::Removal, Kind::Refund, Kind::CloudRestore]);
    let summary = run_seeds(0, 40, 2, &Options { kinds, ..Options::default() });
    assert_eq!((summary.seed_count, summary.violation_count), (40, 0), "{:#?}", summary.failures);
    for name in ["ledger.period_change", "checked.kept_write_off", "checked.ended_write_off"] {
        assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
    }
}

#[test]
fn policies_that_restores_lose_flag_the_writes_that_they_forbid() {
    let kinds = Some(vec![Kind::Policy, Kind::RestoreCycle]);
    let summary = run_seeds(0, 60, 2, &Options { kinds, ..Options::default() });
    assert_eq!((summary.seed_count, summary.violation_count), (60, 0), "{:#?}", summary.failures);
    for name in ["policy.write_against_lost_policy", "checked.accepted_write_count", "checked.forbidden_write_count"] {
        assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
    }
}

#[test]
fn approvals_groups_and_sequences_hold_through_failovers_and_restores() {
    use Kind::{CloudRestore, Family, FreshFrom, OldCluster, Refund, RestoreCycle, ShardRestore, Summaries};
    for kinds in [
        vec![Family, FreshFrom, Refund, Summaries],
        vec![Family, CloudRestore, ShardRestore, OldCluster],
        vec![Family, RestoreCycle],
    ] {
        let summary = run_seeds(0, 20, 2, &Options { kinds: Some(kinds), ..Options::default() });
        assert_eq!((summary.seed_count, summary.violation_count), (20, 0), "{:#?}", summary.failures);
        for name in [
            "gate.denied",
            "gate.group_failed",
            "gate.dependency_failed",
            "checked.relation_count",
            "checked.success_write",
        ] {
            assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
        }
    }
}

#[test]
fn devices_converge_within_the_bounds_of_their_links() {
    let summary = run_seeds(0, 24, 2, &Options { links: true, ..Options::default() });
    assert_eq!((summary.seed_count, summary.violation_count), (24, 0), "{:#?}", summary.failures);
    let expected_events = [
        "checked.link_bounds",
        "link.changed_addresses",
        "link.cut",
        "link.manifest",
        "link.paced",
        "link.refusing_address",
        "link.unresponsive_address",
    ];
    for name in expected_events {
        assert!(summary.counts.get(name) > Some(&0), "no seed reached {name}: {:#?}", summary.counts);
    }
}

/// A change to the scenario changes what a seed does, so each bug also needs a test of its own.
#[test]
fn seeds_that_once_failed_pass() {
    for seed in FAILED_SEEDS.lines().filter(|line| !line.starts_with('#')).flat_map(str::split_whitespace) {
        assert_eq!(run_seeds(seed.parse().unwrap(), 1, 1, &Options::default()).failures, [].into());
    }
}

#[test]
fn seeds_that_once_failed_with_damage_and_repeated_restores_pass() {
    let options = Options { kinds: Some(vec![Kind::DeviceDamage, Kind::RestoreCycle]), ..Options::default() };
    for seed in
        [108210, 115384, 117792, 119047, 119155, 121477, 123292, 123891, 126137, 132655, 133403, 133533, 134963, 406362]
    {
        assert_eq!(run_seeds(seed, 1, 1, &options).failures, [].into());
    }
}

#[test]
fn seeds_with_a_third_restart_or_a_lost_submitter_pass() {
    let options = Options { kinds: Some(vec![Kind::DeviceDamage, Kind::RestoreCycle]), ..Options::default() };
    for seed in [7791, 8515, 8538, 134777, 325487, 327698] {
        assert_eq!(run_seeds(seed, 1, 1, &options).failures, [].into());
    }
}

#[test]
fn repair_may_lose_the_first_version_of_a_reapplied_write() {
    let options = Options { kinds: Some(vec![Kind::DeviceDamage, Kind::RestoreCycle]), ..Options::default() };
    assert_eq!(run_seeds(201885, 1, 1, &options).failures, [].into());
}

#[test]
fn seed_reproduces_its_trace_in_another_process() {
    let simulate = |seed: &str, thread_count: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_homestate-sim"));
        command.args(["simulate", "--seed", seed, "--count", "8", "--thread-count", thread_count, "--json"]);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let summary = simulate("0", "1");
    assert_eq!((&summary["seed_count"], &summary["violation_count"]), (&8.into(), &0.into()));
    assert_eq!(summary, simulate("0", "2"));
    assert_ne!(summary["trace_hash"], simulate("1", "1")["trace_hash"]);
}

#[test]
fn privacy_check_detects_each_planted_leak() {
    for (leak, expected) in [
        (Leak::SentPlaintext, "plaintext is in an outsider's traffic"),
        (Leak::SentKey, "key is in an outsider's traffic"),
        (Leak::StoredPlaintext, "plaintext is in an outsider's store"),
        (Leak::StoredKey, "key is in an outsider's store"),
    ] {
        let summary =
            run_seeds(0, 2, 2, &Options { kinds: Some(vec![Kind::Scopes]), leak: Some(leak), ..Options::default() });
        let failures = format!("{:?}", summary.failures);
        assert_eq!(failures.matches(expected).count(), 2, "{leak:?}: {failures}");
    }
}

#[test]
fn private_scopes_reach_no_outsider() {
    use Kind::{
        CloudRestore, DeviceCopy, DeviceRestore, Enrollment, Removal, RestoreCycle, Scopes, ServerDamage, ShardRestore,
    };
    for kinds in [
        vec![Scopes, Enrollment, Removal, DeviceRestore, DeviceCopy, ServerDamage],
        vec![Scopes, Enrollment, CloudRestore, ShardRestore],
        vec![Scopes, RestoreCycle],
    ] {
        let summary = run_seeds(0, 15, 2, &Options { kinds: Some(kinds), ..Options::default() });
        assert_eq!((summary.seed_count, summary.violation_count), (15, 0), "{:#?}", summary.failures);
        for name in ["checked.privacy", "scope.action", "scope.put", "sync.peer"] {
            assert!(summary.counts.contains_key(name), "no seed has {name}");
        }
    }
}

#[test]
fn decisions_and_webhooks_follow_the_terms_of_their_moment() {
    let summary = run_seeds(0, 24, 2, &Options { contracts: true, ..Options::default() });
    assert_eq!(summary.violation_count, 0, "{:#?}", summary.failures);
    for name in ["cancelled", "expired", "policy", "dependent.committed", "dependent.stale_read", "forbidden_webhook"] {
        assert!(summary.counts.contains_key(&format!("contract.checked.{name}")), "{name}");
    }
}
