//! Checks of ranges and references that the TOML types cannot express.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};

use super::*;
use crate::fleet::schedule::list_period_boundaries;

/// Leaves room in a key for the slash and the 8 digits that identify the item.
const MAX_CLASS_NAME_BYTES: usize = KEY_BYTES - 9;

pub fn validate_workload(workload: &Workload) -> Result<()> {
    let item_classes = collect_names("item_classes", workload.item_classes.iter().map(|class| &class.name))?;
    let action_classes = collect_names("action_classes", workload.action_classes.iter().map(|class| &class.name))?;
    let cohorts = collect_names("cohorts", workload.cohorts.iter().map(|cohort| &cohort.name))?;
    validate_settings(workload)?;
    if let Some(balancer) = &workload.load_balancer {
        ensure!(balancer.unresponsive_address_count < 64, "load_balancer.unresponsive_address_count exceeds 63");
        let has_restart =
            |moved_at_s| workload.faults.iter().any(|fault| fault.kind.stops_process() && fault.at_s < moved_at_s);
        ensure!(
            balancer.moved_at_s.is_none_or(has_restart),
            "load_balancer.moved_at_s needs an earlier fault that restarts a server"
        );
    }
    if let Some(light) = &workload.light_devices {
        validate_light_devices(light, workload).context("light_devices")?;
    }
    for class in &workload.item_classes {
        validate_item_class(class).with_context(|| format!("item class `{}`", class.name))?;
    }
    for class in &workload.action_classes {
        validate_action_class(class, &item_classes).with_context(|| format!("action class `{}`", class.name))?;
    }
    for cohort in &workload.cohorts {
        validate_cohort(cohort, &item_classes, &action_classes).with_context(|| format!("cohort `{}`", cohort.name))?;
    }
    for cohort in workload.cohorts.iter().filter(|cohort| !cohort.leaves.is_empty() || cohort.private_scope_count > 0) {
        validate_leaves(cohort, workload, &item_classes).with_context(|| format!("cohort `{}`", cohort.name))?;
    }
    for (index, offline) in workload.offline.iter().enumerate() {
        validate_offline(offline, &cohorts).with_context(|| format!("offline[{index}]"))?;
    }
    for (index, event) in workload.events.iter().enumerate() {
        validate_event(event, workload, &cohorts).with_context(|| format!("events[{index}]"))?;
    }
    for (index, fault) in workload.faults.iter().enumerate() {
        validate_fault(fault, workload).with_context(|| format!("faults[{index}]"))?;
    }
    for (index, criterion) in workload.criteria.iter().enumerate() {
        validate_criterion(criterion, &cohorts).with_context(|| format!("criteria[{index}]"))?;
    }
    Ok(())
}

type Names<'a> = BTreeSet<&'a String>;

fn collect_names<'a>(table: &str, names: impl Iterator<Item = &'a String>) -> Result<Names<'a>> {
    let mut unique_names = Names::new();
    for name in names {
        ensure!(!name.is_empty(), "{table}: name is missing");
        ensure!(unique_names.insert(name), "{table}: name `{name}` is used twice");
    }
    Ok(unique_names)
}

fn check_references<'a>(field: &str, references: impl IntoIterator<Item = &'a String>, names: &Names) -> Result<()> {
    for name in references {
        ensure!(names.contains(name), "{field} names `{name}`, which is not defined");
    }
    Ok(())
}

fn check_shares(shares: &[(&str, f64)]) -> Result<()> {
    for (field, value) in shares {
        ensure!((0.0..=1.0).contains(value), "{field} is {value}, expected a value in [0, 1]");
    }
    Ok(())
}

fn check_non_negative(values: &[(&str, f64)]) -> Result<()> {
    for (field, value) in values {
        ensure!(value.is_finite() && *value >= 0.0, "{field} is {value}, expected a finite value of at least 0");
    }
    Ok(())
}

fn check_range(field: &str, [low, high]: [f64; 2]) -> Result<()> {
    ensure!(low.is_finite() && high.is_finite() && low <= high, "{field} is [{low}, {high}], expected low <= high");
    Ok(())
}

fn check_log_normal(field: &str, distribution: LogNormal) -> Result<()> {
    check_non_negative(&[("median", distribution.median), ("sigma", distribution.sigma), ("max", distribution.max)])
        .context(field.to_owned())
}

fn check_mix(field: &str, mix: &Mix, names: &Names, is_used: bool) -> Result<()> {
    check_references(field, mix.keys(), names)?;
    mix.values().try_for_each(|&share| check_non_negative(&[(field, share)]))?;
    ensure!(!is_used || mix.values().sum::<f64>() > 0.0, "{field} needs a class with a probability above 0");
    Ok(())
}

fn validate_settings(workload: &Workload) -> Result<()> {
    let Workload { run, servers, clocks, .. } = workload;
    check_non_negative(&[
        ("history_days", run.history_days),
        ("history_sync_interval_hours", run.history_sync_interval_hours),
        ("setup_timeout_s", run.setup_timeout_s),
        ("measured_duration_s", run.measured_duration_s),
        ("drain_timeout_s", run.drain_timeout_s),
        ("verify_timeout_s", run.verify_timeout_s),
        ("servers.round_trip_ms", servers.round_trip_ms),
        ("memory_gib_each", servers.memory_gib_each),
        ("device_offset_sigma_s", clocks.device_offset_sigma_s),
        ("device_drift_ppm", clocks.device_drift_ppm),
        ("server_offset_ms", clocks.server_offset_ms),
    ])?;
    servers.validate_topology()?;
    ensure!(servers.memory_gib_each > 0.0, "memory_gib_each is 0, expected more than 0");
    ensure!(servers.shared_core_count != Some(0), "shared_core_count is 0, expected at least 1");
    ensure!(servers.cores_each > 0, "cores_each is 0, expected at least 1");
    ensure!(
        (1..=servers.count).contains(&servers.replication_factor),
        "replication_factor is {}, expected 1 to servers.count ({})",
        servers.replication_factor,
        servers.count
    );
    check_range("outlier_offset_s", clocks.outlier_offset_s)?;
    check_shares(&[
        ("outlier_share", clocks.outlier_share),
        ("resolve_share", workload.conflicts.resolve_share),
        ("escrow_share", workload.budget.as_ref().map_or(0.0, |budget| budget.escrow_share)),
    ])?;
    for link in workload.links.iter().flat_map(|links| [links.hub, links.laptop, links.phone, links.watch, links.peer])
    {
        let link = link.unwrap_or_default();
        check_shares(&[("loss_share", link.loss_share)])?;
        check_non_negative(&[
            ("round_trip_ms", link.round_trip_ms),
            ("download_mbit_s", link.download_mbit_s),
            ("upload_mbit_s", link.upload_mbit_s),
        ])?;
    }
    Ok(())
}

/// Rejects the fields that light devices cannot follow.
fn validate_light_devices(light: &LightDevices, workload: &Workload) -> Result<()> {
    check_shares(&[("production_share", light.production_share), ("foreground_share", light.foreground_share)])?;
    ensure!(light.production_share >= 0.01, "production_share is {}, expected at least 0.01", light.production_share);
    let (run, offline) = (&workload.run, &workload.offline);
    let has_uneven_peers = |offline: &Offline| {
        offline.peer_sync != PeerSync::None
            && (offline.device_kinds.is_some() || offline.offline_days[0] != offline.offline_days[1])
    };
    let features = [
        ("events", !workload.events.is_empty()),
        ("load_balancer", workload.load_balancer.is_some()),
        ("power_loss_device", workload.has_fault(FaultKind::PowerLossDevice)),
        ("writes_read_item", workload.action_classes.iter().any(|class| class.writes_read_item)),
        ("rewritten_byte_share", workload.item_classes.iter().any(|class| class.rewritten_byte_share.is_some())),
        ("silent_disconnect_share", offline.iter().any(|offline| offline.silent_disconnect_share > 0.0)),
        ("peer_sync between devices whose outages begin at different times", offline.iter().any(has_uneven_peers)),
        (
            "a rollover_at_s within the run",
            !list_period_boundaries(workload, -run.setup_timeout_s, run.measured_duration_s + run.drain_timeout_s)
                .is_empty(),
        ),
    ];
    features.into_iter().try_for_each(|(name, is_used)| {
        ensure!(!is_used, "light devices do not support {name}");
        Ok(())
    })
}

fn validate_item_class(class: &ItemClass) -> Result<()> {
    ensure!(class.name.len() <= MAX_CLASS_NAME_BYTES, "name is longer than {MAX_CLASS_NAME_BYTES} bytes");
    ensure!(class.compression_ratio >= 1.0, "compression_ratio is {}, expected at least 1", class.compression_ratio);
    check_log_normal("value_bytes", class.value_bytes)?;
    check_non_negative(&[("key_zipf_exponent", class.key_zipf_exponent)])?;
    check_shares(&[
        ("insert_share", class.insert_share),
        ("delete_share", class.delete_share),
        ("insert_share + delete_share", (class.insert_share + class.delete_share - 1e-9).max(0.0)),
        ("rewritten_byte_share", class.rewritten_byte_share.unwrap_or(1.0)),
    ])
}

fn validate_action_class(class: &ActionClass, item_classes: &Names) -> Result<()> {
    check_log_normal("read_count", class.read_count)?;
    check_log_normal("amount_cents", class.amount_cents.unwrap_or_default())?;
    check_mix(
        "read_mix",
        &class.read_mix,
        item_classes,
        class.authority == Authority::Fresh && class.read_count.max > 0.0,
    )?;
    check_range("planning_ms", class.planning_ms)?;
    check_shares(&[
        ("absent_read_share", class.absent_read_share),
        ("prefix_read_share", class.prefix_read_share),
        ("duplicate_share", class.duplicate_share),
    ])
}

fn validate_leaves(cohort: &Cohort, workload: &Workload, item_classes: &Names) -> Result<()> {
    ensure!(
        workload.light_devices.is_none() && workload.events.is_empty(),
        "leaves and private scopes do not combine with light_devices or events"
    );
    let first_kind = cohort.devices.iter().find(|(_, count)| **count > 0).map(|(kind, _)| kind);
    ensure!(first_kind.is_none_or(|kind| !cohort.leaves.contains_key(kind)), "the first kind of device is a leaf");
    let reads_rules = workload.action_classes.iter().any(|class| class.prefix_read_share > 0.0);
    for classes in cohort.leaves.values() {
        check_references("leaves", classes.iter(), item_classes)?;
        ensure!(
            !reads_rules || classes.iter().any(|name| name == "rule"),
            "prefix_read_share needs leaves with `rule`"
        );
    }
    Ok(())
}

fn validate_cohort(cohort: &Cohort, item_classes: &Names, action_classes: &Names) -> Result<()> {
    ensure!(cohort.devices.values().sum::<usize>() > 0, "devices is empty");
    check_references("item_counts", cohort.item_counts.keys(), item_classes)?;
    cohort.device_weights.values().try_for_each(|&weight| check_non_negative(&[("device_weights", weight)]))?;
    check_non_negative(&[
        ("rate_sigma", cohort.rate_sigma),
        ("history_writes_per_day", cohort.history_writes_per_day),
        ("writes_per_minute", cohort.writes_per_minute),
        ("history_actions_per_day", cohort.history_actions_per_day),
        ("actions_per_minute", cohort.actions_per_minute),
    ])?;
    let has_writes = cohort.history_writes_per_day + cohort.writes_per_minute > 0.0;
    let has_actions = cohort.history_actions_per_day + cohort.actions_per_minute > 0.0;
    check_mix("write_mix", &cohort.write_mix, item_classes, has_writes)?;
    check_mix("action_mix", &cohort.action_mix, action_classes, has_actions)
}

fn validate_offline(offline: &Offline, cohorts: &Names) -> Result<()> {
    check_references("cohorts", offline.cohorts.iter().flatten(), cohorts)?;
    check_range("offline_days", offline.offline_days)?;
    match offline.reconnect_window_s[..] {
        [] => {}
        [low, high] => check_range("reconnect_window_s", [low, high])?,
        ref window => anyhow::bail!("reconnect_window_s is {window:?}, expected [] or [low, high]"),
    }
    if let Some(cycle) = offline.cycle {
        check_range("online_s", cycle.online_s.get_range())?;
        check_range("offline_s", cycle.offline_s.get_range())?;
        let period_s = cycle.online_s.get_range()[1] + cycle.offline_s.get_range()[1];
        ensure!(period_s > 0.0, "cycle has online_s + offline_s = {period_s}, expected more than 0");
    }
    check_non_negative(&[("household_spread_s", offline.household_spread_s.unwrap_or(0.0))])?;
    check_shares(&[
        ("household_share", offline.household_share),
        ("silent_disconnect_share", offline.silent_disconnect_share),
    ])
}

fn validate_event(event: &Event, workload: &Workload, cohorts: &Names) -> Result<()> {
    check_references("cohorts", event.cohorts.iter().flatten(), cohorts)?;
    check_shares(&[("household_share", event.household_share)])?;
    check_non_negative(&[("duration_s", event.duration_s), ("repeat_days", event.repeat_days)])?;
    ensure!(event.at_s.is_some() != event.at_day.is_some(), "expected exactly one of at_s and at_day");
    match event.kind {
        EventKind::BulkWrite | EventKind::BulkDelete => {
            let name = event.item_class.as_ref().context("item_class is missing")?;
            workload.find_item_class(name).with_context(|| format!("item_class `{name}` is not defined"))?;
        }
        EventKind::ResplitEscrow | EventKind::RevokeEscrow => {
            ensure!(workload.budget.is_some(), "an escrow event needs the budget table");
        }
        EventKind::StepClock => check_range("offset_s", event.offset_s.context("offset_s is missing")?.get_range())?,
        EventKind::AddDevice | EventKind::ReplaceDevice => {}
    }
    Ok(())
}

fn validate_fault(fault: &Fault, workload: &Workload) -> Result<()> {
    check_non_negative(&[
        ("at_s", fault.at_s),
        ("duration_s", fault.duration_s),
        ("sync_delay_ms", fault.sync_delay_ms),
        ("delay_ms", fault.delay_ms),
    ])?;
    check_shares(&[
        ("reply_share", fault.reply_share),
        ("device_share", fault.device_share),
        ("loss_share", fault.loss_share),
    ])?;
    ensure!(
        fault.direction.is_some() == (fault.kind == FaultKind::CutServer),
        "direction is required for cut_server, and invalid for any other kind"
    );
    let is_busiest = matches!(fault.servers, Some(ServerSelection::Group(ServerGroup::Busiest)));
    ensure!(!(is_busiest && fault.kind.impairs_network()), "servers is \"busiest\", expected indexes or \"all\"");
    if let Some(ServerSelection::Indexes(indexes)) = &fault.servers {
        let server_count = workload.servers.count;
        ensure!(
            indexes.iter().all(|&index| index < server_count),
            "servers is {indexes:?}, expected indexes below {server_count}"
        );
    }
    Ok(())
}

fn validate_criterion(criterion: &Criterion, cohorts: &Names) -> Result<()> {
    check_references("cohorts", criterion.cohorts.iter().flatten(), cohorts)?;
    ensure!(criterion.min.is_some() || criterion.max.is_some(), "expected min or max");
    criterion.window_s.map_or(Ok(()), |window| check_range("window_s", window))
}
