//! Measures the leader's evaluation of one gate commit on the real storage engine, without Raft or
//! sockets, in an empty household and in one of 50 MB. Both have a policy, a grant and a budget.
//!
//! `cargo run --release -p homestate-server --example gate_cost`

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use homestate_authority::{Authority, Round};
use homestate_core::{
    EpochId, HouseholdId, Principal, Role,
    contract::{self, Action, ActionState, Spend},
    escrow::{BudgetDefinition, PeriodLength},
    item::PreparedWrite,
    membership,
    request::{Request, Response},
    token::ReadToken,
    view::ItemView,
    wire::Message,
};
use homestate_storage::{HouseholdHandle, Storage, StorageOptions};
use rand::Rng;

const HOUSEHOLD: HouseholdId = HouseholdId { shard: 0, suffix: 1 };
const ITEM_COUNT: usize = 50_000;
const VALUE_BYTES: usize = 1000;
const COMMIT_COUNT: usize = 5000;

struct Leader {
    storage: Storage,
    authority: Authority,
    applied_index: u64,
    _directory: tempfile::TempDir,
}

impl Leader {
    fn create(item_count: usize) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let storage =
            Storage::open(directory.path(), StorageOptions { checkpoint_interval: None, ..StorageOptions::default() })?;
        let mut leader =
            Self { storage, authority: Authority::new(EpochId(1)), applied_index: 0, _directory: directory };
        leader.authority.open_session(1, Principal::for_cloud(Role::Owner));
        let definition =
            BudgetDefinition { limit: 1 << 40, currency: "EUR".into(), period: PeriodLength::Week, escrow: 0 };
        let setup = vec![
            contract::Request::SetPolicy(serde_json::from_str(r#"{"kinds": {"book": {"grant": "grant/travel"}}}"#)?),
            contract::Request::SetBudget { name: "weekly".into(), definition },
        ];
        let (name, time_zone) = ("home".into(), "UTC".into());
        leader.commit(Request::Membership(membership::Request::CreateHousehold {
            name,
            external_id: None,
            time_zone,
            setup,
        }))?;
        let keys: Vec<String> = (0..item_count).map(build_key).chain(["grant/travel".into()]).collect();
        for keys in keys.chunks(250) {
            let build_write = |key: &String| {
                let value: Vec<u8> = rand::rng().random_iter().take(VALUE_BYTES).collect();
                PreparedWrite { key: key.clone(), value: Some(value.into()), basis: Default::default() }
            };
            leader.commit(Request::Write(keys.iter().map(build_write).collect()))?;
        }
        leader.storage.checkpoint()?;
        leader.storage.run_maintenance()?;
        Ok(leader)
    }

    fn get_household(&self) -> HouseholdHandle {
        self.storage.get_household(HOUSEHOLD).expect("the household was created")
    }

    /// Returns the response and the time of the evaluation, which includes encoding the log entry.
    fn commit(&mut self, request: Request) -> Result<(Response, Duration)> {
        self.authority.receive(1, Message::Request { id: 1, request });
        let started_at = Instant::now();
        let round = match self.storage.get_household(HOUSEHOLD) {
            Some(household) => self.authority.prepare_round(&mut household.lock()?, 0)?,
            None => self.authority.prepare_round(&mut homestate_core::memory_log::MemoryLog::default(), 0)?,
        };
        let duration = started_at.elapsed();
        let Some(Round::Append(append)) = round else { bail!("the request wrote nothing") };
        self.applied_index += 1;
        self.storage.apply(HOUSEHOLD.shard, self.applied_index, HOUSEHOLD, append)?;
        self.authority.finish_round(&mut self.get_household().lock()?)?;
        let Some(Message::Response { result, .. }) = self.authority.poll_reply(1) else { bail!("no response") };
        Ok((result?, duration))
    }

    /// Returns the median and the 99th percentile of commits that read 8 items or the whole prefix.
    fn measure_commits(&mut self, item_count: usize, reads_prefix: bool) -> Result<[Duration; 2]> {
        let mut durations = Vec::new();
        for _ in 0..COMMIT_COUNT {
            let household = self.get_household();
            let mut view = household.lock()?;
            let point = view.get_read_point()?;
            let read_item = |_| {
                Ok(ReadToken::for_item(&view.get_item(&build_key(rand::random_range(0..item_count)))?, point.clone()))
            };
            let reads = match reads_prefix {
                true => vec![ReadToken::for_prefix("memory/", false, point.clone())],
                false => (0..8).map(read_item).collect::<Result<_>>()?,
            };
            let spend = Some(Spend { budget: "weekly".into(), amount: 1 });
            let action = Action { reads, spend, ..Action::new(format!("{:016x}", rand::random::<u64>()), "book") };
            drop(view);
            let (response, duration) = self.commit(Request::Contract(contract::Request::SubmitAction(action)))?;
            let Response::Contract(contract::Response::Status(status)) = response else { bail!("no status") };
            ensure!(status.state == ActionState::Committed, "{status:?}");
            durations.push(duration);
        }
        durations.sort_unstable();
        Ok([durations[COMMIT_COUNT / 2], durations[COMMIT_COUNT * 99 / 100]])
    }
}

fn build_key(index: usize) -> String {
    format!("memory/{index:025}")
}

fn main() -> Result<()> {
    println!("| Reads | Items | Median | p99 |\n|---|---|---|---|");
    for _ in 0..3 {
        for (reads_prefix, description) in [(false, "8 keys"), (true, "1 prefix")] {
            for item_count in [8, ITEM_COUNT] {
                let [median, p99] = Leader::create(item_count)?.measure_commits(item_count, reads_prefix)?;
                println!("| {description} | {item_count} | {median:.1?} | {p99:.1?} |");
            }
        }
    }
    Ok(())
}
