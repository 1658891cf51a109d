"""A copy of the cluster directory starts a token rotation and is lost, as with a stolen laptop. The offline copy, whose
token is still accepted, then rotates the token. In the control the lost copy has started no rotation."""

import shutil

from common import IS_CONTROL, Cluster, require, run_cli, run_test


def test_rotation(root):
    cluster, laptop = Cluster(root, shard_count=1).start_all(), root / "laptop"
    shutil.copytree(cluster.directory, laptop, ignore=shutil.ignore_patterns("nodes"))
    if not IS_CONTROL:
        run_cli("cluster", "rotate-token", "admin", "--cluster", laptop)
    lost_token = (laptop / "admin.token").read_text().strip()
    shutil.rmtree(laptop)
    results = [cluster.try_command("cluster", "rotate-token", "admin", *flags) for flags in ([], ["--finish"]) * 2]
    status = cluster.send_request(1, "GET", "/v1/admin/cluster/configuration", lost_token)[0]
    require(status in (200, 401), f"the request with the lost token returned {status}")
    if status == 200:
        return f"expected `rotate-token` and `--finish` to revoke the lost token; it gets 200 after {results[2:]}"


run_test(test_rotation)
