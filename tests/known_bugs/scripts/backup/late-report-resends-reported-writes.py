"""A laptop reports 2,000 writes that a restore has lost. After an override it sets a policy that forbids nothing.
A phone that returns later uploads all those writes with their values, although the cloud has them.

The control omits the policy.
"""

import json
import random

from common import IS_CONTROL, Cluster, check_equal, run_script

WRITE_COUNT = 2000
MAX_SENT_BYTES = 100_000


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    generator = random.Random(1)
    items = [{"key": f"note/{index}", "value": generator.randbytes(500).hex()} for index in range(WRITE_COUNT)]
    laptop.run("import", "-", stdin="".join(json.dumps(item) + "\n" for item in items))
    for device in (laptop, phone):
        device.run("sync")

    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    laptop.run("sync")
    cluster.run("household", "override-restore-hold", "--household", household)
    if not IS_CONTROL:
        laptop.run("policy", "set", "-", stdin="{}")
    sent_bytes = phone.run("sync")["sent_bytes"]
    check_equal(sent_bytes < MAX_SENT_BYTES, True, f"sent_bytes ({sent_bytes}) is below {MAX_SENT_BYTES}")


run_script(run_scenario)
