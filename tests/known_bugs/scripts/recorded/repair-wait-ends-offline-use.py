# Known issue, rank 2: One damaged page makes a store unusable while another device is offline.
"""A laptop gets a phone's unsent photo as a peer, and then saves a write. The photo's page is damaged on the laptop,
and the phone stays offline. After a sync with the cloud the laptop must still read an intact rule and save a write.

With `--control` the phone synchronizes first.
"""

from common import IS_CONTROL, PHOTO, Cluster, Violation, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    laptop.run("put", "rule/flights", "no red-eye flights")
    for device in (laptop, phone):
        device.run("sync")
    (root / "photo").write_bytes(PHOTO)
    phone.run("put", "photo", "--file", root / "photo")
    laptop.sync_peer(phone)
    laptop.run("put", "rule/seat", "aisle")
    laptop.damage_photo()
    if IS_CONTROL:
        phone.run("sync")
    for _ in range(2):
        laptop.try_run("sync", "--timeout", 10)
    results = [laptop.try_run("get", "rule/flights"), laptop.try_run("put", "note", "a")]
    if any(result.exit_code != 0 for result in results):
        print(results[0])
        raise Violation(f"expected a read and a put to work, got the exits {[result.exit_code for result in results]}")


run_script(run_scenario)
