//! The send deadline of an action whose connection ends before the action has left.

use homestate::{
    BootTime, Clock, SystemClock,
    action::{ActionWrite, OnUnavailable, Reason},
};

use super::*;

#[derive(Debug, Default)]
struct ManualClock {
    uptime_ms: AtomicU64,
}

impl Clock for ManualClock {
    fn get_wall_time_ms(&self) -> i64 {
        SystemClock.get_wall_time_ms()
    }

    fn get_boot_time(&self) -> BootTime {
        BootTime { uptime_ms: self.uptime_ms.load(SeqCst), ..SystemClock.get_boot_time() }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queued_action_is_refused_only_if_no_reconnect_precedes_its_send_deadline() {
    let household = Household::create().await;
    let invite = household.cluster.admin.create_invite(household.id, "gisela", Role::Owner).await.unwrap();
    let (faults, clock) = (Arc::default(), Arc::new(ManualClock::default()));
    let options = Options { clock: clock.clone(), ..build_options(&faults) };
    let phone = Device::join(household.root.path().join("phone"), "phone", &invite, options).await.unwrap();
    phone.start_background_sync();
    for (request_id, expected_reason) in [("reconnect", None), ("outage", Some(Reason::Unavailable))] {
        phone.sync().await.unwrap();
        let (approvals, mut downloads) = mpsc::unbounded_channel();
        *faults.download_approvals.lock().unwrap() = Some(approvals);
        faults.is_refusing.store(true, SeqCst);
        let writes = vec![ActionWrite { key: request_id.to_owned(), value: Some("x".repeat(300_000).into()) }];
        let action = Action { on_unavailable: OnUnavailable::Refuse, ..Action::new(request_id, "book") };
        phone.submit_action(Action { request_id: format!("{request_id}-photo"), writes, ..action.clone() }).unwrap();
        assert_eq!(phone.submit_action(action).unwrap().state, ActionState::Held);
        drop(downloads.recv().await);
        wait_until("the connection ends", async || !phone.get_sync_state().is_connected()).await;

        *faults.download_approvals.lock().unwrap() = None;
        match expected_reason {
            None => faults.is_refusing.store(false, SeqCst),
            Some(_) => clock.uptime_ms.store(5000, SeqCst),
        }
        let get_status = || phone.get_action_status(request_id).unwrap();
        wait_until("the action is decided", async || get_status().state != ActionState::Held).await;
        assert_eq!(get_status().reason, expected_reason);
    }
}
