//! What a device's connection contributes to contracts: refused renewals, checked reports and ordered changes.

use std::{collections::BTreeSet, sync::atomic::Ordering};

use homestate::{
    BootTime, Clock, SystemClock,
    action::{
        ActionWrite, Effect, EffectCapacity, EffectHandler, EffectResult, Executor, OnUnavailable, Outcome,
        PERMIT_LIFETIME_MS, Reason, Report, Spend,
    },
};

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn device_whose_renewal_reports_a_removal_or_a_deletion_stops_spending() {
    let mut household = Household::create().await;
    let ((owner, _), (removed, _)) = (household.join("owner").await, household.join("removed").await);
    owner.remove_device(removed.get_device_id()).await.unwrap();
    household.id = household.cluster.create_household().await;
    let (deleted, _) = household.join("deleted").await;
    for command in [&format!("household delete --household {} --yes", household.id), "cluster replace-device-issuer"] {
        let (exit_code, output) = household.cluster.run_command(command).await;
        assert_eq!(exit_code, 0, "{output}");
    }
    for (device, expected) in [(removed, CloseReason::DeviceRemoved), (deleted, CloseReason::HouseholdDeleted)] {
        let error = device.sync().await.unwrap_err();
        let spend = Some(Spend { budget: "weekly".into(), amount: 1 });
        let status = device.submit_action(Action { spend, ..Action::new("milk", "buy") }).unwrap();
        assert_eq!((status.state, status.reason), (ActionState::Refused, Some(Reason::Cancelled)));
        assert!(matches!(&error, Error::Closed(reason) if *reason == expected), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn online_report_contradicts_no_outcome_and_overwrites_no_write_that_its_device_lacked() {
    let (household, time_limit) = (Household::create().await, Duration::from_secs(180));
    let ((laptop, _), (phone, _)) = (household.join("laptop").await, household.join("phone").await);
    for (request_id, outcome) in [("contradicted", Outcome::Failed), ("confirmed", Outcome::Succeeded)] {
        laptop.submit_action(Action::new(request_id, "book")).unwrap();
        laptop.sync().await.unwrap();
        phone.sync().await.unwrap();
        phone.report_outcome(request_id, outcome.into()).unwrap();
        phone.put(request_id, "edited").unwrap();
        wait_for_phase(&laptop, ConnectionPhase::Offline).await;
        phone.sync().await.unwrap();
        let writes = vec![ActionWrite { key: request_id.into(), value: Some("booked".into()) }];
        let report = Report { writes, ..Outcome::Succeeded.into() };
        let result = laptop.sync_and_report_outcome(None, request_id, report, time_limit).await;
        let is_valid = outcome == Outcome::Succeeded;
        assert_eq!((result.is_ok(), laptop.get(request_id).unwrap().item.is_conflict()), (is_valid, is_valid));
        assert_eq!(laptop.get_action_status(request_id).unwrap().outcome, Some(outcome));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_whose_reply_was_lost_is_not_applied_again() {
    let household = Household::create().await;
    let ((laptop, faults), (phone, _)) = (household.join("laptop").await, household.join("phone").await);
    let set_limit = async |device: Device, limit| {
        device.set_budget_limit("weekly", limit, "EUR", homestate::action::PeriodLength::Week).await.unwrap()
    };
    let get_limit = async || phone.sync().await.map(|_| phone.get_budget("weekly").unwrap().limit).unwrap();
    set_limit(phone.clone(), 1).await;
    // Each part of the laptop's download waits until the phone has checked that the change is not applied yet.
    let (sender, mut downloads) = tokio::sync::mpsc::unbounded_channel();
    *faults.download_approvals.lock().unwrap() = Some(sender);
    let first_change = tokio::spawn(set_limit(laptop, 500_000));
    loop {
        let approval = downloads.recv().await.unwrap();
        if get_limit().await == 500_000 {
            break set_limit(phone.clone(), 5_000).await;
        }
        let _ = approval.send(());
    }
    *faults.download_approvals.lock().unwrap() = None;
    drop(downloads);
    first_change.await.unwrap();
    assert_eq!(get_limit().await, 5_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_that_is_prepared_before_a_sync_supersedes_the_predecessor_that_it_commits() {
    let (household, time_limit) = (Household::create().await, Duration::from_secs(180));
    let ((laptop, _), (phone, _)) = (household.join("laptop").await, household.join("phone").await);
    for key in ["action", "report"] {
        let build_writes = |value: &'static str| vec![ActionWrite { key: key.into(), value: Some(value.into()) }];
        wait_for_phase(&laptop, ConnectionPhase::Offline).await;
        phone.put(key, "unseen").unwrap();
        phone.sync().await.unwrap();
        laptop.submit_action(Action { writes: build_writes("reserved"), ..Action::new(key, "book") }).unwrap();
        let mut request = std::pin::pin!(async {
            let writes = build_writes("booked");
            if key == "action" {
                let action = Action { writes, on_unavailable: OnUnavailable::Refuse, ..Action::new("next", "book") };
                laptop.run_action(action, time_limit).await
            } else {
                let report = Report { writes, ..Outcome::Succeeded.into() };
                laptop.sync_and_report_outcome(None, key, report, time_limit).await
            }
        });
        // The request is not polled from the start of its connection until the predecessor is replicated.
        let mut states = laptop.watch_sync_state();
        tokio::select! {
            biased;
            _ = states.wait_for(|state| state.phase != ConnectionPhase::Offline) => {}
            result = &mut request => panic!("the request ended without a connection: {result:?}"),
        }
        laptop.wait_for_decision(key).await.unwrap();
        request.await.unwrap();
        laptop.sync().await.unwrap();
    }
    let values = ["action", "report"].map(|key| {
        let item = laptop.get(key).unwrap().item;
        let mut values = Vec::from_iter(item.iter_values().map(|value| String::from_utf8(value.to_vec()).unwrap()));
        values.sort_unstable();
        values
    });
    assert_eq!(values, [["booked", "unseen"]; 2]);
}

/// A clock, and a handler during whose first `accept_effect` that clock advances by a permit's lifetime.
#[derive(Debug, Default)]
struct PausingHandler {
    accept_count: std::sync::atomic::AtomicU64,
}

impl Clock for PausingHandler {
    fn get_wall_time_ms(&self) -> i64 {
        SystemClock.get_wall_time_ms()
    }

    fn get_boot_time(&self) -> BootTime {
        let now = SystemClock.get_boot_time();
        BootTime {
            uptime_ms: now.uptime_ms + self.accept_count.load(Ordering::SeqCst).min(1) * PERMIT_LIFETIME_MS,
            ..now
        }
    }
}

impl EffectHandler for PausingHandler {
    fn accept_effect(&self, _: &Effect, _: Option<BootTime>) {
        self.accept_count.fetch_add(1, Ordering::SeqCst);
    }

    fn run_effect(&self, _: Effect) -> futures::future::BoxFuture<'_, EffectResult> {
        assert!(self.accept_count.load(Ordering::SeqCst) > 1, "the first permit has expired");
        Box::pin(async { Outcome::Succeeded.into() })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn effect_whose_permit_expires_after_its_start_record_runs_only_with_a_new_one() {
    let (household, handler) = (Household::create().await, Arc::new(PausingHandler::default()));
    let invite = household.cluster.admin.create_invite(household.id, "gisela", Role::Owner).await.unwrap();
    let options = Options { clock: handler.clone(), ..build_options(&Arc::default()) };
    let laptop = Device::join(household.root.path().join("laptop"), "laptop", &invite, options).await.unwrap();
    laptop.set_effect_handler(handler);
    let action = Action { executor: Executor::Device, ..Action::new("trip", "book") };
    assert_eq!(laptop.run_action(action, Duration::from_secs(180)).await.unwrap().outcome, Some(Outcome::Succeeded));
}

/// Has one slot. Its effects end once it has denied that slot to `WAITER_COUNT` actions.
#[derive(Default)]
struct SerialHandler {
    denied_ids: tokio::sync::watch::Sender<BTreeSet<String>>,
}

impl SerialHandler {
    const WAITER_COUNT: usize = 5;
}

impl EffectHandler for SerialHandler {
    fn get_capacity(&self, running_count: usize) -> EffectCapacity {
        let (denied_ids, mut is_free) = (self.denied_ids.clone(), running_count == 0);
        Box::new(move |request_id, _| {
            denied_ids.send_if_modified(|ids| !is_free && ids.insert(request_id.to_owned()));
            std::mem::take(&mut is_free)
        })
    }

    fn run_effect(&self, _: Effect) -> futures::future::BoxFuture<'_, EffectResult> {
        Box::pin(async {
            self.denied_ids.subscribe().wait_for(|ids| ids.len() >= Self::WAITER_COUNT).await.unwrap();
            Outcome::Succeeded.into()
        })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn simultaneous_actions_that_must_not_be_held_each_wait_for_capacity() {
    let household = Household::create().await;
    let invite = household.cluster.admin.create_invite(household.id, "gisela", Role::Owner).await.unwrap();
    let directory = household.root.path().join("hub");
    let run_actions = async move {
        let hub = Device::join(directory, "hub", &invite, build_options(&Arc::default())).await.unwrap();
        hub.set_effect_handler(Arc::new(SerialHandler::default()));
        let _connection = hub.hold_connection();
        hub.sync().await.unwrap();
        // No deadline arrives, because a paused clock does not advance while a blocking task runs.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(180)));
        tokio::time::pause();
        let runs = (0..=SerialHandler::WAITER_COUNT).map(|index| {
            let action = Action { executor: Executor::Device, ..Action::new(format!("call-{index}"), "book") };
            hub.run_action(Action { on_unavailable: OnUnavailable::Refuse, ..action }, Duration::from_secs(3))
        });
        futures::future::try_join_all(runs).await.unwrap()
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let statuses = tokio::task::spawn_blocking(move || runtime.block_on(run_actions)).await.unwrap();
    assert!(statuses.iter().all(|status| status.outcome == Some(Outcome::Succeeded)), "{statuses:#?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn effect_whose_permit_is_on_its_way_runs_before_a_suspension() {
    let (household, faults) = (Household::create().await, Arc::<Faults>::default());
    let invite = household.cluster.admin.create_invite(household.id, "gisela", Role::Owner).await.unwrap();
    let options = Options { suspend_timeout: Duration::from_secs(180), ..build_options(&faults) };
    let directory = household.root.path().join("phone");
    let phone = Device::join(&directory, "phone", &invite, options.clone()).await.unwrap();
    phone.set_effect_handler(Arc::new(|_| async { Outcome::Succeeded.into() }));
    let _connection = phone.hold_connection();
    phone.sync().await.unwrap();
    let (sender, mut approvals) = mpsc::unbounded_channel();
    *faults.download_approvals.lock().unwrap() = Some(sender);
    let build_action = |request_id| Action { executor: Executor::Device, ..Action::new(request_id, "book") };
    phone.submit_action(build_action("trip")).unwrap();
    while phone.update_effect_handler_with_permits(|request_ids| request_ids.is_empty()) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let deliver_permit = async {
        while phone.explain_action(&build_action("later")).is_ok_and(|status| status.reason != Some(Reason::NoHandler))
        {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        *faults.download_approvals.lock().unwrap() = None;
        while let Some(approval) = approvals.recv().await {
            let _ = approval.send(());
        }
    };
    tokio::join!(phone.suspend(), deliver_permit).0.unwrap();
    // As an extension of the application would.
    let other_process = Device::open(&directory, options).unwrap();
    other_process.sync().await.unwrap();
    assert_eq!(other_process.get_action_status("trip").unwrap().outcome, Some(Outcome::Succeeded));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn action_that_races_a_suspension_runs_once_whichever_process_opens_the_store() {
    let (household, time_limit) = (Household::create().await, Duration::from_secs(180));
    let invite = household.cluster.admin.create_invite(household.id, "gisela", Role::Owner).await.unwrap();
    let options = Options { suspend_timeout: time_limit, ..build_options(&Arc::default()) };
    let directory = household.root.path().join("phone");
    let (sender, mut effects) = mpsc::unbounded_channel();
    let handler = Arc::new(move |effect: Effect| {
        sender.send(effect.request_id).unwrap();
        async { Outcome::Succeeded.into() }
    });
    let phone = Device::join(&directory, "phone", &invite, options.clone()).await.unwrap();
    phone.set_effect_handler(handler.clone());
    let _connection = phone.hold_connection();
    for index in 0..48 {
        let action = Action { executor: Executor::Device, ..Action::new(format!("trip-{index}"), "book") };
        phone.sync().await.unwrap();
        let suspend = async {
            tokio::time::sleep(Duration::from_millis(index / 2)).await;
            phone.suspend().await.unwrap();
        };
        tokio::select! {
            _ = async { (phone.run_action(action.clone(), time_limit).await, std::future::pending::<()>().await) } => {}
            () = suspend => {}
        }
        if index % 2 == 0 {
            let other_process = Device::open(&directory, options.clone()).unwrap();
            other_process.sync().await.unwrap();
            other_process.suspend().await.unwrap();
        }
        phone.resume().await.unwrap();
        let status = phone.run_action(action.clone(), time_limit).await.unwrap();
        assert_eq!(status.outcome, Some(Outcome::Succeeded), "{status:?}");
        assert_eq!((effects.try_recv().ok(), effects.is_empty()), (Some(action.request_id), true));
    }
}
