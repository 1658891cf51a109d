"""Follows steps 1 to 3 of "A node is stolen" for node 3, whose host then runs a one-node cluster with the same
certificate. Devices join with invites that are created afterwards. The control leaves node 3's host stopped."""

import shutil

from common import IS_CONTROL, Cluster, Device, run_test, wait_until

HOUSEHOLD_COUNT = 20


def test_invite(root):
    cluster = Cluster(root).start_all()
    stolen = Cluster(root, zones="c", name="stolen")
    shutil.copytree(cluster.get_node_directory(3) / "credentials", stolen.get_node_directory(3) / "credentials")
    config = (
        stolen.get_config_path(1).read_text().replace("id = 1\n", "id = 3\n").replace("127.0.0.1:741", "127.0.0.1:743")
    )
    stolen.get_config_path(3).write_text(config)

    cluster.run_command("cluster", "revoke-node", "--node", 3)
    cluster.run_command("cluster", "replace-device-issuer")
    for api in ("admin", "service"):
        cluster.run_command("cluster", "rotate-token", api)
        cluster.run_command("cluster", "rotate-token", api, "--finish")
    cluster.stop_node(3)
    if not IS_CONTROL:
        stolen.start_node(3)
        wait_until(lambda: cluster.send_request(3, "GET", "/healthz")[0] == 200, 30, "the one-node cluster")
    errors = []
    for index in range(HOUSEHOLD_COUNT):
        invite = cluster.create_invite(cluster.create_household())
        exit_code, output = Device(root, f"phone-{index}").try_command("join", "--name", "phone", invite)
        if exit_code != 0:
            errors.append(output["error"])
    if errors:
        return (
            f"expected {HOUSEHOLD_COUNT} joins that avoid or refuse the revoked node; got {len(errors)} "
            "that sent it their "
            f"invite secret and accepted its answer: {errors[0]!r}"
        )


run_test(test_invite)
