"""The target's name has two addresses, and the first drops packets. With --control it refuses connections instead.

Needs `nft`, `unshare` and `mount`. Run it only in a network namespace of its own.
"""

import subprocess

from common import CLEANUP, IS_CONTROL, Cluster, WebhookTarget, run_test


def test(root):
    target, cluster, hosts = WebhookTarget(address=("127.0.0.3", 0)), Cluster(root), root / "hosts"
    hosts.write_text("127.0.0.2 localhost\n127.0.0.3 localhost\n")
    if not IS_CONTROL:
        rules = "table ip webhook_test { chain input { type filter hook input priority 0; ip daddr 127.0.0.2 drop; }; }"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        CLEANUP.callback(subprocess.run, ["nft", "delete", "table", "ip", "webhook_test"])
    prefix = ["unshare", "-m", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
    cluster.prefixes, cluster.environment = dict.fromkeys(range(3), prefix), {"RESOLV_MULTI": "on"}
    cluster.add_webhook("pay", f"http://localhost:{target.port}/")
    household = cluster.start().create_household()
    cluster.submit_webhook(household, "payment-1", "pay", expires_in_s=60)
    outcome = cluster.poll_outcome(household, "payment-1", 100)
    return outcome == "succeeded", (
        f"expected succeeded through the second address within the action's 60 s; "
        f"got {outcome} and {len(target.requests)} requests"
    )


run_test(test)
