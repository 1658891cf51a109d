# Known issue, rank 2: An interrupted repair ends all offline reads and writes.
"""One page of a photo is damaged on a phone, whose rules are intact and readable. A sync starts the repair, and the
link ends during its download. Offline, the phone must still read its rule and save a write.

With `--control` the link ends before the cloud has answered.
"""

import json
import os

from common import IS_CONTROL, Cluster, ConnectProxy, Violation, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    phone = cluster.join_device(cluster.create_household(), "phone")
    phone.put_photo()
    lines = [json.dumps({"key": f"memory/{index}", "value": os.urandom(5000).hex()}) for index in range(400)]
    phone.run("import", "-", stdin="\n".join(lines))
    phone.run("put", "rule/flights", "no red-eye flights")
    phone.run("sync")
    phone.damage_photo()
    require(phone.get_values("rule/flights") == ["no red-eye flights"], "the damaged store reads the rule")
    phone.run("put", "rule/seat", "aisle")
    proxy = ConnectProxy()
    proxy.max_download_bytes = 1 if IS_CONTROL else 200_000
    phone.env["HOMESTATE_PROXY"] = proxy.url
    require(phone.try_run("sync", "--timeout", 5).exit_code == 1, "the sync is interrupted")
    results = [
        phone.try_run("get", "rule/flights"),
        phone.try_run("get", "rule/seat"),
        phone.try_run("put", "note", "a"),
    ]
    if any(result.exit_code != 0 for result in results):
        print(results[0])
        raise Violation(f"expected two reads and a put to work offline, got the exits {[r.exit_code for r in results]}")


run_script(run_scenario)
