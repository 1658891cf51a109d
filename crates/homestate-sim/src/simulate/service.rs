//! The cloud service: it reads at a leader, and then writes or submits an action that names the read.
//!
//! Its answers are provisional until the archive has them. After a restore it repeats each write or action whose answer
//! was provisional, with the same request id, also during the hold. The history has the last answer, and at most one
//! other version of a write for each cluster that stored one.

use std::{collections::BTreeMap, fmt};

use anyhow::{Context as _, Result, bail};
use homestate::{
    DeviceId, Item, ReadToken, Role,
    action::{Action, ActionState, Executor, Spend},
};
use homestate_check::history::{self, CLOUD_SERVICE, Operation, Replica, Selector, WriteOutcome};
use homestate_core::{
    HouseholdId,
    contract::{self, ActionWrite, WriteId},
    item::{CausalContext, PreparedWrite},
    request::{Request, Response},
};
use rand::{Rng as _, rngs::SmallRng};

use super::{
    cloud::Cloud,
    history::History,
    operator::OperatorRequest,
    reference::ReferenceLog,
    workload::{ACTION_EXPIRY_S, BUDGET, Workload},
};
use crate::fleet::household::{convert_state, convert_version, hash_value};

const MAX_OPERATION_COUNT: usize = 3;
const RESUBMIT_INTERVAL_MS: u64 = 200;

enum Task {
    /// The request is a barrier, after which the node's log is read.
    Read {
        key: String,
    },
    Write(history::Write),
    Action(history::ActionId),
}

struct Answer {
    generation: u64,
    time_ms: u64,
    time_ns: u64,
    response: Response,
    read: Option<(Item, ReadToken, CausalContext)>,
}

struct ServiceOperation {
    task: Task,
    start_ns: u64,
    /// Of the cluster at `start_ns`.
    generation: u64,
    request: OperatorRequest,
    answer: Option<Answer>,
}

#[derive(Default)]
pub struct Service {
    operations: Vec<ServiceOperation>,
    /// The writes that were answered by a later cluster than the first that they were sent to, with their times.
    repeated_writes: Vec<(history::Write, [u64; 2])>,
}

impl fmt::Debug for Service {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let responses =
            self.operations.iter().map(|operation| operation.answer.as_ref().map(|answer| &answer.response));
        write!(formatter, "service operations: {:?}", responses.collect::<Vec<_>>())
    }
}

impl Service {
    pub fn is_idle(&self) -> bool {
        self.operations.is_empty()
    }

    /// Every old cluster must have stopped.
    pub fn record_repetitions(&self, household: HouseholdId, cloud: &Cloud, history: &mut History) -> Result<()> {
        for (write, times_ns) in &self.repeated_writes {
            // Each attempt, with whether a later cluster has it too.
            let mut attempts = BTreeMap::new();
            for logs in cloud.lost_logs.values().map(|logs| &logs.replaced).chain([&cloud.cluster.reference]) {
                let mut has_new_attempt = false;
                for (version, has_receipt) in list_versions(&logs.households[&household], write)? {
                    if let Some(was_reported) = attempts.get_mut(&version) {
                        *was_reported = true;
                    } else if has_receipt && !std::mem::replace(&mut has_new_attempt, true) {
                        attempts.insert(version, false);
                    }
                }
            }
            for (version, was_reported) in attempts.into_iter().filter(|(version, _)| Some(*version) != write.version) {
                history.count_event("service.repeated_write");
                let writes = vec![history::Write { version: Some(version), ..write.clone() }];
                let outcome = WriteOutcome::Repeated { was_reported };
                history.record_between(*times_ns, Operation::Transaction { replica: Replica::Cloud, writes, outcome });
            }
        }
        Ok(())
    }

    pub fn start_operation(
        &mut self,
        household: HouseholdId,
        cloud: &mut Cloud,
        workload: &Workload,
        random: &mut SmallRng,
        history: &mut History,
    ) -> Result<()> {
        if self.operations.len() < MAX_OPERATION_COUNT {
            let request = OperatorRequest::send(household, Request::Contract(contract::Request::GetOutbox), cloud);
            let task = Task::Read { key: workload.choose_key(random) };
            self.operations.push(ServiceOperation {
                task,
                start_ns: history.read_clock_ns(),
                generation: cloud.cluster.generation,
                request,
                answer: None,
            });
        }
        Ok(())
    }

    pub fn run_step(
        &mut self,
        household: HouseholdId,
        cloud: &mut Cloud,
        workload: &mut Workload,
        random: &mut SmallRng,
        history: &mut History,
    ) -> Result<()> {
        for mut operation in std::mem::take(&mut self.operations) {
            let Some(answer) = operation.poll_durable_answer(household, cloud, history)? else {
                self.operations.push(operation);
                continue;
            };
            let (start_ns, end_ns) = (operation.start_ns, answer.time_ns);
            match (operation.task, answer.response, answer.read) {
                (Task::Read { key }, _, Some((item, token, basis))) => {
                    let read = history.record_read_between(
                        [start_ns, end_ns],
                        Replica::Cloud,
                        Selector::Key(key.clone()),
                        &[item],
                    );
                    let (start_ns, value) = (history.read_clock_ns(), workload.generate_value(random));
                    let write = history::Write {
                        key: key.clone(),
                        value: Some(hash_value(&value)),
                        version: None,
                        replaces: Some(read),
                    };
                    let id = workload.generate_id();
                    let (task, request) = if random.random() {
                        let writes = vec![PreparedWrite { key, value: Some(value), basis }];
                        (Task::Write(write), Request::WriteOnce(WriteId::new(id.to_string(), &id)?, writes))
                    } else {
                        let action = build_action(
                            id,
                            token,
                            (ActionWrite { key, value: Some(value) }, write),
                            workload,
                            random,
                            history,
                        );
                        (Task::Action(id), Request::Contract(contract::Request::SubmitAction(action)))
                    };
                    let request = OperatorRequest::send_to(None, Role::Member, household, request, cloud);
                    self.operations.push(ServiceOperation {
                        task,
                        start_ns,
                        generation: cloud.cluster.generation,
                        request,
                        answer: None,
                    });
                }
                (Task::Write(write), Response::Written(versions), _) => {
                    history.count_event("service.write");
                    let writes = vec![history::Write { version: Some(convert_version(versions[0])), ..write }];
                    if operation.generation < answer.generation {
                        self.repeated_writes.push((writes[0].clone(), [start_ns, end_ns]));
                    }
                    let transaction =
                        Operation::Transaction { replica: Replica::Cloud, writes, outcome: WriteOutcome::Saved };
                    history.record_between([start_ns, end_ns], transaction);
                }
                (Task::Action(action), Response::Contract(contract::Response::Status(status)), _) => {
                    history.count_event("service.action");
                    history.outcomes.check_decision(&status)?;
                    history
                        .record_between([end_ns, end_ns], Operation::Reply { action, state: convert_state(&status) });
                }
                (_, response, _) => bail!("the authority answered the cloud service with {response:?}"),
            }
        }
        Ok(())
    }
}

impl ServiceOperation {
    /// Returns an answer that is final and that no restore can lose.
    fn poll_durable_answer(
        &mut self,
        household: HouseholdId,
        cloud: &mut Cloud,
        history: &mut History,
    ) -> Result<Option<Answer>> {
        if matches!(self.task, Task::Read { .. }) && self.generation < cloud.cluster.generation {
            (self.start_ns, self.generation) = (history.read_clock_ns(), cloud.cluster.generation);
        }
        let Some(answer) = &self.answer else {
            let Some(response) = self.request.poll_response(cloud)? else { return Ok(None) };
            let mut read = None;
            if let Task::Read { key } = &self.task {
                let node = self.request.get_node().context("an answered request has a node")?;
                if !cloud.cluster.list_serving_nodes(household.shard).contains(&node)
                    || cloud.cluster.world.is_paused(node)
                {
                    self.request.repeat(cloud);
                    return Ok(None);
                }
                read = cloud.cluster.read_log(node, household, |log| {
                    let item = log.get_item(key)?;
                    let token = ReadToken::for_item(&item, log.get_read_point()?);
                    let basis = token.get_basis(log, &item)?;
                    Ok((item, token, basis))
                })?;
                if read.is_none() {
                    self.request.repeat(cloud);
                    return Ok(None);
                }
            }
            let (generation, time_ms, time_ns) = (cloud.cluster.generation, cloud.now_ms, history.read_clock_ns());
            self.answer = Some(Answer { generation, time_ms, time_ns, response, read });
            return Ok(None);
        };
        let is_held = matches!(&answer.response, Response::Contract(contract::Response::Status(status)) if status.state == ActionState::Held);
        let is_lost = answer.generation < cloud.cluster.generation;
        if is_lost || (is_held && cloud.now_ms >= answer.time_ms + RESUBMIT_INTERVAL_MS) {
            if is_lost {
                history.count_event("service.retry_after_restore");
            }
            self.answer = None;
            self.request.repeat(cloud);
            return Ok(None);
        }
        Ok(self.answer.take_if(|answer| !is_held && cloud.is_durable_through(answer.time_ms)))
    }
}

/// Returns the versions under which `log` has the value of `write`, each with whether a receipt follows it. None follows
/// a copy that the authority made.
fn list_versions(log: &ReferenceLog, write: &history::Write) -> Result<Vec<(history::Version, bool)>> {
    let (mut versions, mut follows_value) = (Vec::<(history::Version, bool)>::new(), false);
    for record in log.appends.iter().flat_map(|append| &append.records) {
        record.visit_writes(|_, entry, value| {
            if let Some((_, has_receipt)) = versions.last_mut().filter(|_| follows_value) {
                *has_receipt = entry.header.key.starts_with("\0receipt/");
            }
            follows_value = entry.header.key == write.key && Some(hash_value(&value.to_vec().into())) == write.value;
            versions.extend(follows_value.then(|| (convert_version(entry.header.version), false)));
            anyhow::Ok(())
        })?;
    }
    Ok(versions)
}

/// Also records the submission.
fn build_action(
    id: history::ActionId,
    token: ReadToken,
    (write, described_write): (ActionWrite, history::Write),
    workload: &Workload,
    random: &mut SmallRng,
    history: &mut History,
) -> Action {
    let (has_executor, amount) =
        (random.random_bool(0.6), random.random_bool(0.5).then(|| random.random_range(1..250)));
    let key = workload.choose_idempotency_key(random);
    let action = Action {
        reads: vec![token],
        writes: vec![write],
        spend: amount.map(|amount| Spend { budget: BUDGET.into(), amount }),
        idempotency_key: key.map(|key| key.to_string()),
        executor: if has_executor { Executor::Cloud } else { Executor::None },
        expires_in_s: Some(ACTION_EXPIRY_S),
        ..Action::new(id.to_string(), "book")
    };
    history.outcomes.add_action(&action, DeviceId::CLOUD, true);
    history.record(Operation::Submit(Box::new(history::Action {
        id,
        device: CLOUD_SERVICE,
        reads: described_write.replaces.into_iter().collect(),
        writes: vec![described_write],
        spend: amount.map(|amount| history::Spend { budget: 0, amount }),
        idempotency_key: key,
        has_executor,
        ..Default::default()
    })));
    action
}
