# Known issue, rank 2: A restore without a complete archive loses a put whose author has no confirmation of it. A leaf
# has overwritten that put, and syncs first after an override. The old value returns as a conflict.
"""A laptop relays a phone's put to the cloud, and a watch downloads and overwrites it. A restore loses both writes, and
the operator overrides the hold. The watch's report arrives before the phone's ordinary upload of the older value.

The control omits the override.
"""

import subprocess

from common import IS_CONTROL, Cluster, Device, check_equal, require, run_script, start_process, wait_until

PEER_ADDRESS = "127.0.0.1:21900"


def sync_peers(client, server):
    command = [server.binary, "serve", "--dir", server.directory, "--offline", "--listen", PEER_ADDRESS]
    daemon = start_process(command, env=server.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_until((server.directory / "daemon.json").exists, 60, "the daemon")
    client.run("sync", "--peer", PEER_ADDRESS)
    daemon.terminate()
    daemon.wait(60)


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    watch = Device(root, "watch")
    invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
    watch.run("join", "--name", "watch", "--prefixes", "rule/", invite["invite"])
    for device in (watch, laptop, phone):
        device.run("sync")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    phone.run("put", "rule/seat", "window")
    sync_peers(laptop, phone)
    for device in (laptop, watch):
        device.run("sync")
    require(watch.get_values("rule/seat") == ["window"], "the watch has the phone's put")
    watch.run("put", "rule/seat", "aisle")
    watch.run("sync")
    require(cluster.get_values(household, "rule/seat") == ["aisle"], "the watch has overwritten the put")
    cluster.replace_all_disks()
    archive = cluster.create_location("archive")
    cluster.run("cluster", "restore", "--location", location, "--new-lineage", "--archive", archive)
    cluster.service_token = (cluster.directory / "service.token").read_text().strip()
    if not IS_CONTROL:
        cluster.run("household", "override-restore-hold", "--household", household)
    # During the hold, this sync fails until the other devices have reported.
    watch.try_run("sync", "--timeout", 10)
    require(IS_CONTROL or cluster.get_values(household, "rule/seat") == ["aisle"], "the watch has reported")
    for device in (phone, laptop, watch, phone):
        device.run("sync")
    check_equal(cluster.get_values(household, "rule/seat"), ["aisle"], "the values of rule/seat")


run_script(run_scenario)
