//! Devices that commit gated actions without pause while a procedure runs, and the check of their results.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use homestate::{
    Device, HouseholdId,
    action::{Action, ActionState},
};
use homestate_server::admin::{AdminClient, CreateHousehold, InitialBudget};
use serde_json::json;
use tempfile::TempDir;
use tokio::task::JoinHandle;

use crate::{effects::join_device, fixture::wait_until};

const HOUSEHOLD_COUNT: usize = 4;
/// Only ends a test that would otherwise hang.
pub const TIME_LIMIT: Duration = Duration::from_secs(90);
const ACTION_INTERVAL: Duration = Duration::from_millis(20);

struct Writer {
    household: HouseholdId,
    commit_count: Arc<AtomicUsize>,
    task: JoinHandle<()>,
}

pub struct Load {
    writers: Vec<Writer>,
    is_stopping: Arc<AtomicBool>,
    directory: TempDir,
}

impl Load {
    pub async fn start(admin: &AdminClient) -> Self {
        Self::start_with_executor(admin, "none").await
    }

    pub async fn start_with_executor(admin: &AdminClient, executor: &'static str) -> Self {
        let mut load = Self { writers: Vec::new(), is_stopping: Arc::default(), directory: TempDir::new().unwrap() };
        for index in 0..HOUSEHOLD_COUNT {
            let (name, currency, period) = ("monthly".to_owned(), "EUR".to_owned(), "month".to_owned());
            let budgets = vec![InitialBudget { name, limit: 1_000_000, currency, period, escrow: 0 }];
            let creation = CreateHousehold { name: "load".to_owned(), budgets, ..Default::default() };
            let household = admin.create_household(&creation).await.unwrap();
            let device = join_device(admin, household, &load.directory.path().join(index.to_string())).await;
            let commit_count = Arc::<AtomicUsize>::default();
            let task = tokio::spawn(commit_actions(device, executor, commit_count.clone(), load.is_stopping.clone()));
            load.writers.push(Writer { household, commit_count, task });
        }
        load.wait_for_progress().await;
        load
    }

    pub fn get_first_household(&self) -> HouseholdId {
        self.writers[0].household
    }

    /// Returns when every household has committed an action that was submitted after this call.
    pub async fn wait_for_progress(&self) {
        let targets: Vec<_> = self.writers.iter().map(|writer| writer.commit_count.load(SeqCst) + 2).collect();
        for (writer, target) in self.writers.iter().zip(targets) {
            wait_until("an action commits", async || {
                assert!(!writer.task.is_finished(), "a writer has failed");
                writer.commit_count.load(SeqCst) >= target
            })
            .await;
        }
    }

    /// Checks on a new device that each action was applied and charged once. Returns their number.
    pub async fn finish(self, admin: &AdminClient) -> usize {
        self.wait_for_progress().await;
        self.is_stopping.store(true, SeqCst);
        let mut total_count = 0;
        for Writer { household, commit_count, task } in self.writers {
            task.await.unwrap();
            let reader = join_device(admin, household, &self.directory.path().join(household.to_string())).await;
            reader.sync().await.unwrap();
            let count = commit_count.load(SeqCst);
            for index in 0..count {
                assert_eq!(reader.get(&format!("booking/{index}")).unwrap().item.versions.len(), 1);
            }
            assert_eq!(reader.get_budget("monthly").unwrap().spent, count as u64);
            total_count += count;
        }
        total_count
    }
}

async fn commit_actions(
    device: Device,
    executor: &'static str,
    commit_count: Arc<AtomicUsize>,
    is_stopping: Arc<AtomicBool>,
) {
    device.start_background_sync();
    while !is_stopping.load(SeqCst) {
        let index = commit_count.load(SeqCst);
        let action = json!({
            "request_id": index.to_string(), "kind": "book", "executor": executor,
            "spend": { "budget": "monthly", "amount": 1 }, "writes": [{ "key": format!("booking/{index}"), "value": "booked" }],
        });
        let action: Action = serde_json::from_str(&action.to_string()).unwrap();
        let status = device.run_action(action, TIME_LIMIT).await.unwrap();
        assert_eq!(status.state, ActionState::Committed, "{status:?}");
        commit_count.fetch_add(1, SeqCst);
        tokio::time::sleep(ACTION_INTERVAL).await;
    }
}
