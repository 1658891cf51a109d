# Known issue, rank 2: A DNS outage with pending webhooks fails every service write.
# Needs 4 cores for 60 s.
"""The name server stops answering while 400 households each have two webhooks pending for one target.

The archive is a local directory, and needs no name lookup. Another household, without webhooks, gets service writes.
In the control the name server answers SERVFAIL at once, so the webhooks are pending there too.
"""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, replace_system_files, require, run_scenario, send_json

HOUSEHOLD_COUNT = 400
WEBHOOK_COUNT = 2
MEASUREMENT_DURATION_S = 30


def run_name_server(server):
    while True:
        query, client = server.recvfrom(512)
        if IS_CONTROL:
            server.sendto(query[:2] + b"\x81\x82" + query[4:], client)


def write_during_dns_outage(cluster):
    texts = {"/etc/resolv.conf": "nameserver 127.0.0.1\n", "/etc/nsswitch.conf": "hosts: files dns\n"}
    replace_system_files(cluster.root, texts)
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=run_name_server, args=(server,), daemon=True).start()
    cluster.node_count = 1
    cluster.start_nodes({"*": 'url = "https://effects.test/"'})
    cluster.create_household()
    base_url = f"http://{cluster.nodes[0]['http_address']}/v1"
    admin_token, service_token = [
        (cluster.directory / f"{api}.token").read_text().strip() for api in ("admin", "service")
    ]

    def create_webhooks(index):
        status, body = send_json(f"{base_url}/admin/households", admin_token, {"name": f"household-{index}"})
        require(status < 300, f"the creation of a household returned status {status}: {body}")
        for number in range(WEBHOOK_COUNT):
            action = {"request_id": f"trip-{number}", "kind": "book", "executor": "cloud"}
            url = f"{base_url}/households/{body['household']}/action/submit"
            status, reply = send_json(url, service_token, {"action": action, "timeout_s": 0})
            require(status == 200 and reply["state"] == "committed", f"action/submit returned {status}: {reply}")

    cluster.run_command("cluster", "pause-outbox")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_webhooks, range(HOUSEHOLD_COUNT)))
    (cluster.root / "backups").mkdir()
    cluster.run_command("cluster", "backup", "--location", cluster.root / "backups")
    cluster.call_service("put", key="item/first", value="text")
    cluster.run_command("cluster", "resume-outbox", exit_codes=(0, 1))

    statuses, max_duration_s, deadline = [], 0, time.monotonic() + MEASUREMENT_DURATION_S
    while (start := time.monotonic()) < deadline:
        statuses.append(cluster.try_service("put", key=f"item/{len(statuses)}", value="text")[0])
        max_duration_s = max(max_duration_s, time.monotonic() - start)
        time.sleep(0.5)
    failure_count = sum(status != 200 for status in statuses)
    return (
        failure_count == 0,
        "status 200 for each service write of a household without webhooks",
        f"{failure_count} failures of {len(statuses)}, statuses {sorted(set(statuses))}, up to {max_duration_s:.1f} s",
    )


run_scenario(write_during_dns_outage)
