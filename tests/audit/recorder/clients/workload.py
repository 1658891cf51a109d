"""Starts the clients of a household, and stops them."""

import time
from collections.abc import Callable
from threading import Thread

from ...record import get_time
from ..household import Household
from ..options import STALL_TIMEOUT_S
from ..replicas import Device, Replica
from . import access, actions, approvals, budgets, erasure, items, plans, search, submissions
from .change_feed import follow_changes
from .client import Client
from .device_tasks import handle_effects, run_syncs

OPERATION_WEIGHTS: dict[Callable[[Client], None], int] = {
    items.update_register: 25,
    items.extend_chain: 12,
    items.update_rule: 1,
    items.write_once_key: 10,
    items.read_bulk: 1,
    items.repeat_old_write: 4,
    actions.increment_counter: 10,
    actions.submit_register_action: 6,
    actions.submit_rule_action: 5,
    actions.submit_uncontended_action: 3,
    actions.submit_idempotent_action: 3,
    actions.submit_scheduled_action: 2,
    actions.submit_forbidden_request: 1,
    submissions.retry_undecided_action: 14,
    submissions.repeat_old_action: 5,
    budgets.submit_purchase: 7,
    budgets.submit_family_purchase: 3,
    budgets.settle_action: 5,
    budgets.refund_foreign_action: 4,
    budgets.transfer_share: 1,
    budgets.read_budget: 2,
    approvals.submit_order: 2,
    plans.submit_plan: 3,
    plans.advance_plan: 8,
    erasure.put_erasable_key: 3,
    erasure.read_erasable_keys: 3,
    search.update_memo: 3,
    search.search_memos: 3,
    access.probe_unreadable_keys: 1,
}


def run_operations(client: Client) -> None:
    """Runs random operations until the load stops, and then finishes the client's actions."""
    profile = client.household.profile
    weights = OPERATION_WEIGHTS | {items.write_bulk: profile.bulk_weight}
    while not client.shared.is_stopping.value and not client.replica.is_retired:
        (operation,) = client.random.choices(list(weights), list(weights.values()))
        operation(client)
        client.operation_count += 1
        time.sleep(client.random.expovariate(1 / profile.think_time_s))
    while (client.undecided_submissions or client.unfinished_plans) and client.is_active():
        submissions.retry_undecided_action(client)
        plans.advance_plan(client)
        time.sleep(0.02)


class Workload:
    def __init__(self, household: Household) -> None:
        self.household, self.start_thread = household, household.runner.start_thread
        self.initial_clients: list[Client] = []
        # These end when the load stops, and those when the household has settled.
        self.load_threads: list[Thread] = []
        self.background_threads: list[Thread] = []

    def start_clients(self) -> None:
        household = self.household
        for replica in (household.service, household.signed_in_member, *household.devices):
            self.initial_clients += self.start_replica_clients(replica)
        erasers = [Client(household, replica, "erasure") for replica in (household.owner, household.service)]
        self.load_threads += [
            self.start_thread(budgets.manage_budget, Client(household, household.owner, "budget")),
            self.start_thread(erasure.erase_prefixes, erasers),
        ]
        self.background_threads += [
            self.start_thread(approvals.answer_approvals, Client(household, household.owner, "approvals")),
            self.start_thread(access.probe_tokens, Client(household, household.service, "tokens")),
        ]

    def start_replica_clients(self, replica: Replica) -> list[Client]:
        household = self.household
        client_count = 1 if replica.kind == "command" else household.profile.clients_per_replica
        clients = [Client(household, replica, index) for index in range(client_count)]
        self.load_threads += [self.start_thread(run_operations, client) for client in clients]
        if replica.kind != "command" and replica is not household.signed_in_member:
            self.background_threads.append(self.start_thread(follow_changes, Client(household, replica, "mirror")))
        if isinstance(replica, Device):
            self.background_threads.append(self.start_thread(run_syncs, Client(household, replica, "sync"), replica))
            if replica.uses_effect_stream:
                self.start_thread(handle_effects, Client(household, replica, "effects"), replica)
        return clients

    def has_reached_operation_count(self) -> bool:
        operation_count = self.household.runner.options.operation_count
        return all(c.operation_count >= operation_count or c.replica.is_retired for c in self.initial_clients)

    def drain_clients(self) -> None:
        self.household.drain_deadline = get_time() + STALL_TIMEOUT_S
        for thread in self.load_threads:
            thread.join()

    def stop_background_clients(self) -> None:
        self.household.is_settled = True
        for thread in self.background_threads:
            thread.join(STALL_TIMEOUT_S)
