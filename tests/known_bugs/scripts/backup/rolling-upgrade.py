"""Replaces the nodes of fd4c218 one at a time under load, and checks every confirmed write and effect.

Each phase enrolls a device of each release, and each node serves the cloud service, so the sync, enrollment, proxy and
Raft protocols all run between the two releases. Needs FD4C218_HOMESTATE.
"""

import itertools
import os
import signal
import threading
import urllib.error
from concurrent.futures import ThreadPoolExecutor

from common import BINARY, Cluster, Violation, WebhookTarget, check_equal, require, run_script, wait_until

RELEASED_BINARY = os.environ["FD4C218_HOMESTATE"]
MIN_WRITES_PER_PHASE = 3
TIMEOUT_S = 120
# Each is an outcome and a webhook count. A leader change between a start and its outcome gives `unknown`.
PERMITTED_EFFECT_RESULTS = {("succeeded", 1), ("unknown", 0), ("unknown", 1)}


class Load:
    """Runs one writer for each node and each device, and records what they confirmed."""

    def __init__(self, cluster, household):
        self.cluster, self.household = cluster, household
        self.keys_by_writer, self.request_ids = {}, []
        self.stop_event, self.executor, self.futures = threading.Event(), ThreadPoolExecutor(16), []

    def start_writer(self, name, write_key):
        confirmed_keys = self.keys_by_writer[name] = []

        def run_writer():
            for index in itertools.count():
                if self.stop_event.wait(0.1):
                    return
                key = f"{name}-{index}"
                while not write_key(key):
                    if self.stop_event.wait(0.1):
                        return
                confirmed_keys.append(key)

        self.futures.append(self.executor.submit(run_writer))

    def call_service(self, node, operation, **parameters):
        """Returns None unless `node` answers with 200."""
        try:
            status, body = self.cluster.try_call_service(self.household, operation, node=node, **parameters)
        except (urllib.error.URLError, ConnectionError):
            return None
        require(status in (200, 503), f"{operation} on node {node}: status {status}: {body}")
        return body if status == 200 else None

    def start_service_writer(self, node):
        def write_key(key):
            return self.call_service(node, "put", key=key, value=key, request_id=key) is not None

        self.start_writer(f"node{node}", write_key)

    def start_device_writer(self, device):
        def write_key(key):
            device.run("put", key, key)
            action = {"request_id": key, "kind": "order", "executor": "cloud"}
            wait_until(lambda: device.submit_action(action)["state"] == "committed", TIMEOUT_S, f"the commit of {key}")
            self.request_ids.append(key)
            return True

        self.start_writer(device.name, write_key)

    def wait_for_progress(self):
        expected_counts = {name: len(keys) + MIN_WRITES_PER_PHASE for name, keys in self.keys_by_writer.items()}

        def has_progress():
            for future in self.futures:
                if future.done():
                    future.result()
            return all(len(self.keys_by_writer[name]) >= count for name, count in expected_counts.items())

        wait_until(has_progress, TIMEOUT_S, "confirmed writes of every writer")

    def stop_writers(self):
        self.stop_event.set()
        for future in self.futures:
            future.result()


def join_device(cluster, household, name, binary):
    server_binary, cluster.binary = cluster.binary, binary
    device = cluster.join_device(household, name)
    cluster.binary = server_binary
    return device


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, binary=RELEASED_BINARY, shard_count=2, webhook_target=target)
    household = cluster.create_household()
    cluster.run("cluster", "backup", "--location", cluster.create_location("backups"))
    devices = [join_device(cluster, household, "old", RELEASED_BINARY)]
    load = Load(cluster, household)
    load.start_device_writer(devices[0])
    for node in cluster.node_ids:
        load.start_service_writer(node)
    load.wait_for_progress()

    cluster.binary = BINARY
    for node in cluster.node_ids:
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node)
        cluster.wait_until_healthy()
        for name, binary in ((f"old{node}", RELEASED_BINARY), (f"new{node}", BINARY)):
            devices.append(join_device(cluster, household, name, binary))
        if node == cluster.node_ids[0]:
            load.start_device_writer(devices[-1])
        load.wait_for_progress()
    load.stop_writers()

    def get_outcome(request_id):
        return cluster.call_service(household, "action/status", request_id=request_id)["outcome"]

    for request_id in load.request_ids:
        outcome = wait_until(lambda: get_outcome(request_id), TIMEOUT_S, f"the outcome of {request_id}")
        result = (outcome, target.request_ids.count(request_id))
        if result not in PERMITTED_EFFECT_RESULTS:
            raise Violation(f"the outcome and webhook count of {request_id} are {result}")
    require(target.request_ids, "a webhook was sent")

    for device in devices + devices:
        device.run("sync")
    keys = sorted(itertools.chain.from_iterable(load.keys_by_writer.values()))
    for key in keys:
        check_equal(cluster.get_values(household, key), [key], f"{key} in the cloud")
    for device in devices:
        items = {
            item["key"]: [version["value"] for version in item["versions"]] for item in device.run("list")["items"]
        }
        for key in keys:
            check_equal(items.get(key), [key], f"{key} on {device.name}")
    print(f"{len(keys)} writes and {len(load.request_ids)} webhooks")


run_script(run_scenario)
