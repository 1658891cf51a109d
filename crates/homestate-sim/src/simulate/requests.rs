//! The requests that change a household's membership and budget. Each is repeated until it is answered.

use std::fmt;

use anyhow::{Result, bail, ensure};
use homestate::{
    DeviceId, Principal, Role,
    action::{ActionState, BudgetDefinition, PeriodLength},
};
use homestate_check::history::{ActionId, Operation};
use homestate_core::{
    Error, contract, erasure, membership,
    request::{Request, Response},
};
use rand::{Rng as _, seq::IndexedRandom};

use super::{
    choose,
    cloud::{Cloud, YEAR_MS},
    device::SimulatedDevice,
    household::Household,
    kinds::Kind,
    operator::OperatorRequest,
    scopes::GUEST,
    workload::{BUDGET, POLICY},
};
use crate::fleet::household::parse_action_id;

const BUDGET_LIMIT: u64 = 1_000;
const ESCROW_CAP: u64 = 600;
const INVITE_LIFETIME_MS: i64 = 30 * 86_400_000;
pub(super) const MEMBER: &str = "member";

#[derive(Clone, Copy, Debug)]
pub(super) enum Purpose {
    Creation,
    Split,
    Period,
    WriteOff,
    Invite(DeviceId),
    Enrollment(DeviceId),
    Removal(DeviceId),
    Refund { action: ActionId, amount: u64 },
    Verdict(ActionId),
    ErasableScope(usize),
    Erasure(usize),
    Scope { index: usize, sender: Option<usize> },
}

enum Sender {
    Operator(OperatorRequest),
    /// The index of a device, which sends the request on each of its connections.
    Device(usize, Request),
}

pub struct PendingRequest {
    /// Unique within the household.
    start_ns: u64,
    purpose: Purpose,
    sender: Sender,
}

impl fmt::Debug for PendingRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.purpose.fmt(formatter)
    }
}

fn build_budget_request(period: PeriodLength) -> contract::Request {
    let definition = BudgetDefinition { limit: BUDGET_LIMIT, currency: "EUR".into(), period, escrow: ESCROW_CAP };
    contract::Request::SetBudget { name: BUDGET.into(), definition }
}

impl Household {
    /// The operator sends it unless `device` names the index of a store.
    pub(super) fn send_request(
        &mut self,
        cloud: &mut Cloud,
        purpose: Purpose,
        device: Option<usize>,
        request: Request,
    ) {
        self.history.log(format_args!("{purpose:?} is requested by store {device:?}"));
        let sender = match device {
            Some(index) => Sender::Device(index, request),
            None => Sender::Operator(OperatorRequest::send(self.id, request, cloud)),
        };
        self.requests.push(PendingRequest { start_ns: self.history.read_clock_ns(), purpose, sender });
    }

    pub fn request_creation(&mut self, cloud: &mut Cloud) -> Result<()> {
        self.history.scopes.is_enabled = self.kinds.contains(Kind::Scopes);
        self.history.scopes.has_guest = self.kinds.contains(Kind::Erasure) && !self.history.scopes.is_enabled;
        let mut policy = serde_json::from_str(POLICY)?;
        if self.kinds.contains(Kind::Family) {
            super::family::add_approval_rule(&mut policy);
        }
        let mut setup = vec![contract::Request::SetPolicy(policy), build_budget_request(PeriodLength::Week)];
        if self.kinds.contains(Kind::Family) {
            let definition = BudgetDefinition {
                limit: BUDGET_LIMIT,
                currency: "EUR".into(),
                period: PeriodLength::Week,
                escrow: ESCROW_CAP * 2 / 3,
            };
            let (name, parent) = (super::family::ALLOWANCE.into(), Some(BUDGET.into()));
            setup.push(contract::Request::ChangeAllowance { name, change: definition.into(), parent, member: None });
        }
        let request = membership::Request::CreateHousehold {
            name: "home".into(),
            external_id: None,
            time_zone: "UTC".into(),
            setup,
        };
        self.history.record(Operation::SetBudget { budget: 0, limit: BUDGET_LIMIT, escrow_cap: ESCROW_CAP });
        self.send_request(cloud, Purpose::Creation, None, Request::Membership(request));
        Ok(())
    }

    /// Enrolls the first devices.
    pub fn request_devices(&mut self, cloud: &mut Cloud) {
        let is_small = self.kinds.contains(Kind::Households) || self.kinds.contains(Kind::Enrollment);
        (0..self.random.random_range(2..=if is_small { 2 } else { 4 })).for_each(|_| self.request_enrollment(cloud))
    }

    pub fn request_enrollment(&mut self, cloud: &mut Cloud) {
        self.last_device.0 += 1;
        self.request_invite(cloud, self.last_device)
    }

    fn request_invite(&mut self, cloud: &mut Cloud, device: DeviceId) {
        let (secret_hash, member) = ([device.0 as u8; 32], self.history.scopes.get_member(device).to_owned());
        let request = membership::Request::CreateInvite {
            secret_hash,
            member,
            role: Role::Owner,
            lifetime_ms: INVITE_LIFETIME_MS,
        };
        self.send_request(cloud, Purpose::Invite(device), None, Request::Membership(request))
    }

    pub fn request_split(&mut self, cloud: &mut Cloud) {
        let devices: std::collections::BTreeSet<_> = self.devices.iter().map(SimulatedDevice::get_id).collect();
        let max_share = ESCROW_CAP / devices.len() as u64;
        let remaining = devices.into_iter().filter(|device| !self.history.outcomes.removed_devices.contains(device));
        let targets = remaining.map(|device| (device, self.random.random_range(0..=max_share))).collect();
        self.send_request(
            cloud,
            Purpose::Split,
            None,
            Request::Contract(contract::Request::SplitBudget { name: BUDGET.into(), targets }),
        )
    }

    pub fn request_period(&mut self, cloud: &mut Cloud, period: PeriodLength) {
        self.send_request(cloud, Purpose::Period, None, Request::Contract(build_budget_request(period)))
    }

    /// The device keeps working. It may spend its share after that is granted again, so only the limit binds from now on.
    pub fn request_write_off(&mut self, cloud: &mut Cloud, device: DeviceId) {
        if !std::mem::replace(&mut self.has_write_off, true) {
            self.history.record(Operation::SetBudget { budget: 0, limit: BUDGET_LIMIT, escrow_cap: BUDGET_LIMIT });
        }
        let request = contract::Request::WriteOffShare { name: BUDGET.into(), device, is_forced: false };
        self.send_request(cloud, Purpose::WriteOff, None, Request::Contract(request))
    }

    /// The device keeps working, and its peers relay its writes until they learn of the removal. The device `owner`
    /// requests it unless `is_by_operator`, which also ends a restore's wait for the removed device.
    pub fn request_removal(
        &mut self,
        cloud: &mut Cloud,
        index: usize,
        owner: usize,
        is_by_operator: bool,
    ) -> Result<()> {
        if self.kinds.contains(Kind::Leaves) && !self.has_other_full_replica(self.devices[index].get_id()) {
            return Ok(());
        }
        let (device, removed_devices) = (self.devices[index].get_id(), &mut self.history.outcomes.removed_devices);
        let is_pending = self.requests.iter().any(|request| matches!(request.purpose, Purpose::Removal(_)));
        let is_known = self.devices[index].has_synchronized && self.devices[owner].has_synchronized;
        if is_pending
            || !is_known
            || removed_devices.contains(&self.devices[owner].get_id())
            || !removed_devices.insert(device)
        {
            return Ok(());
        }
        self.history.count_event("device.removal");
        let request = if !is_by_operator && self.history.scopes.get_member(device) == GUEST {
            self.history.count_event("erasure.member");
            Request::Erasure(erasure::Request::RemoveMember { id: device.0, member: GUEST.to_owned() })
        } else {
            Request::Membership(membership::Request::RemoveDevice { device })
        };
        self.send_request(cloud, Purpose::Removal(device), (!is_by_operator).then_some(owner), request);
        if is_by_operator && self.is_held(cloud)? {
            self.history.count_event("device.removal_during_hold");
        }
        if is_by_operator { self.waive_reports(cloud, Some(device)) } else { Ok(()) }
    }

    /// The operator repeats a confirmed removal that a gap has lost, once the hold awaits its device again.
    pub(super) fn repeat_lost_removals(&mut self, cloud: &mut Cloud, awaited: &[DeviceId]) -> Result<()> {
        let is_pending = self.requests.iter().any(|request| matches!(request.purpose, Purpose::Removal(_)));
        let removed = awaited.iter().find(|device| self.history.outcomes.removed_devices.contains(device));
        let Some(&device) = removed.filter(|_| self.history.has_archive_gap && !is_pending) else { return Ok(()) };
        self.history.count_event("device.repeated_removal");
        let request = Request::Membership(membership::Request::RemoveDevice { device });
        self.send_request(cloud, Purpose::Removal(device), None, request);
        self.waive_reports(cloud, Some(device))
    }

    pub(super) fn has_verdict_request(&self, action: ActionId) -> bool {
        self.requests.iter().any(|request| matches!(request.purpose, Purpose::Verdict(known) if known == action))
    }

    /// Returns the device whose removal the operator keeps requesting.
    pub(super) fn find_operator_removal(&self) -> Option<DeviceId> {
        self.requests.iter().find_map(|request| match (request.purpose, &request.sender) {
            (Purpose::Removal(device), Sender::Operator(_)) => Some(device),
            _ => None,
        })
    }

    /// Refunds a part of a spend that the device knows, at most once per action.
    pub fn request_refund(&mut self, cloud: &mut Cloud, index: usize) -> Result<()> {
        let (mut statuses, _) = self.history.outcomes.list_statuses(&self.devices[index].store)?;
        statuses.retain(|status| status.state == ActionState::Committed && status.charged > Some(0));
        let Some(status) = statuses.choose(&mut self.random) else { return Ok(()) };
        let (action, amount) =
            (parse_action_id(&status.request_id), self.random.random_range(1..=status.charged.unwrap_or(1)));
        if !self.history.outcomes.request_refund(action, amount) {
            return Ok(());
        }
        self.history.record(Operation::Refund { action, amount });
        let request =
            contract::Request::Refund { request_id: status.request_id.clone(), refund_id: "refund".into(), amount };
        self.send_request(cloud, Purpose::Refund { action, amount }, Some(index), Request::Contract(request));
        Ok(())
    }

    pub fn advance_requests(&mut self, cloud: &mut Cloud) -> Result<()> {
        for mut request in std::mem::take(&mut self.requests) {
            let (result, generation) = match &mut request.sender {
                Sender::Operator(operator) => (operator.poll_result(cloud), Some(cloud.cluster.generation)),
                Sender::Device(index, message) => {
                    let is_removed = self.history.outcomes.removed_devices.contains(&self.devices[*index].get_id());
                    if is_removed {
                        continue;
                    }
                    let mut connections = self.connections.iter_mut();
                    let connection = connections
                        .find(|connection| connection.involves_device(*index) && connection.get_socket().is_some());
                    let generation =
                        connection.as_ref().and_then(|connection| Some(connection.get_socket()?.generation));
                    let result = connection.and_then(|connection| connection.poll_request(request.start_ns, message));
                    let is_removal = matches!((request.purpose, &result), (Purpose::Removal(_), Some(Ok(_))));
                    let is_held = self.holds.is_first_hold && generation == Some(cloud.cluster.generation);
                    ensure!(!(is_removal && is_held), "an owner's removal succeeded during a restore hold");
                    (result, generation)
                }
            };
            match result.zip(generation) {
                Some((result, generation)) => self.handle_result(cloud, request, result, generation)?,
                None => self.requests.push(request),
            }
        }
        Ok(())
    }

    fn handle_result(
        &mut self,
        cloud: &mut Cloud,
        request: PendingRequest,
        result: homestate_core::Result<Response>,
        generation: u64,
    ) -> Result<()> {
        self.history.log(format_args!("{request:?} is answered: {:?}", result.as_ref().map(drop)));
        let has_lost_data = cloud.was_restored() || self.has_lost_device_data();
        if let (Purpose::Enrollment(device) | Purpose::Removal(device), Ok(_), Some(archive)) =
            (request.purpose, &result, &mut cloud.archive)
        {
            archive.check_membership(self.id, device, matches!(request.purpose, Purpose::Removal(_)), generation)?;
        }
        match (request.purpose, result) {
            (Purpose::Creation | Purpose::Split, Ok(_)) => {}
            (Purpose::Scope { index, sender }, result) => self.handle_scope_result(cloud, (index, sender), result)?,
            (Purpose::ErasableScope(index), result) => self.handle_erasable_scope(cloud, index, result),
            (Purpose::Erasure(index), result) => self.handle_erasure_result(cloud, index, result)?,
            (Purpose::Verdict(_), Ok(_)) => self.history.count_event("gate.verdict"),
            // The action may be decided or wait for something else by now. One that still needs an answer gets another.
            (Purpose::Verdict(_), Err(Error::InvalidInput(_))) => {}
            (Purpose::Verdict(_), Err(Error::NotFound(_) | Error::PermissionDenied(_))) if cloud.was_restored() => {}
            (Purpose::Period, Ok(_)) => self.history.count_event("ledger.period_change"),
            (Purpose::WriteOff, Ok(_)) => self.history.count_event("ledger.write_off"),
            (Purpose::WriteOff, Err(Error::InvalidInput(text)))
                if text.contains("is connected") || has_lost_data && text.contains("no donor has reported") => {}
            (Purpose::WriteOff, Err(Error::NotFound(_))) if cloud.was_restored() => {}
            (Purpose::Invite(device), Ok(_)) => {
                let hash = [device.0 as u8; 32];
                let request =
                    membership::Request::Enroll { secret_hash: hash, device, name: "device".into(), key_hash: hash };
                self.send_request(cloud, Purpose::Enrollment(device), None, Request::Membership(request));
            }
            (Purpose::Enrollment(device), Ok(_)) => self.add_device(cloud, device)?,
            (Purpose::Removal(removed), Ok(_)) => {
                let stores = self.devices.iter().filter(|device| device.get_id() == removed);
                for &device in stores.flat_map(|store| store.retired_indexes.iter().chain([&store.history_index])) {
                    self.history.record_since(request.start_ns, Operation::DeviceRemoved { device });
                }
            }
            (Purpose::Removal(_) | Purpose::Refund { .. }, Err(Error::PermissionDenied(text)))
                if cloud.was_restored() && text.contains("hold") =>
            {
                self.requests.push(request);
            }
            (_, Err(Error::QuotaExceeded(text)))
                if cloud.settings.has_had_disk_shortage && text.contains("the cloud is short of disk space") =>
            {
                self.requests.push(request);
            }
            // An old cluster does not know a device that enrolled after the restore.
            (Purpose::Removal(_), Err(Error::NotFound(_))) if cloud.was_restored() => self.requests.push(request),
            (Purpose::Refund { action, .. }, Ok(_)) => {
                self.history.count_event("gate.refund");
                self.history.outcomes.confirm_refund(action);
            }
            // The final status must show that the charge was void.
            (Purpose::Refund { action, amount }, Err(Error::InvalidInput(text))) if text.contains("not in 1..=0") => {
                self.history.log(format_args!("the refund of {amount} is refused"));
                self.history.outcomes.refuse_refund(action, amount);
            }
            (Purpose::Refund { action, .. }, Err(Error::InvalidInput(text)))
                if text.contains("was refused") || text.contains("is still held") =>
            {
                self.holds.denied_commits.insert(action);
            }
            (Purpose::Refund { .. }, Err(Error::NotFound(_))) if has_lost_data => {}
            // A restore holds budgets, and can lose an invite.
            (Purpose::Split | Purpose::Period | Purpose::WriteOff, Err(Error::PermissionDenied(_)))
                if cloud.was_restored() => {}
            (Purpose::Enrollment(device), Err(Error::PermissionDenied(_))) if cloud.was_restored() => {
                self.request_invite(cloud, device)
            }
            // The split may name a device that was removed meanwhile, or whose enrollment a restore has lost.
            (Purpose::Split, Err(Error::InvalidInput(_) | Error::NotFound(_)))
                if cloud.was_restored() || !self.history.outcomes.removed_devices.is_empty() => {}
            (purpose, Err(error)) => bail!("{purpose:?} failed: {error}"),
        }
        Ok(())
    }

    fn add_device(&mut self, cloud: &Cloud, device: DeviceId) -> Result<()> {
        if cloud.settings.has_faults {
            self.history.count_event("device.late_enrollment");
        }
        let wall_ms = cloud.get_wall_time_ms() + choose(&mut self.random, &[0, 0, 30_000, -YEAR_MS, YEAR_MS]);
        let (principal, history_index) = (
            Principal { device, member: self.history.scopes.get_member(device).to_owned(), role: Role::Owner },
            self.take_history_index(),
        );
        self.history.log(format_args!("device {device} has the history index {history_index}"));
        let leaf = self.choose_subscription(device);
        self.devices.push(SimulatedDevice::create(principal, history_index, wall_ms, self.random.random(), leaf)?);
        Ok(())
    }
}
