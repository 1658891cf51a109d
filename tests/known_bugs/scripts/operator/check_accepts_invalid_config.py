"""Compares `server --check` with a start of the node, for invalid values in node.toml."""

import re

from common import IS_CONTROL, Cluster, generate_webhook_secret, poll_until, run_test, try_cli


def test_check(root):
    cluster = Cluster(root, zones="a")
    cluster.configure_webhook(1, "http://127.0.0.1:9000/", generate_webhook_secret())
    path, accepted = cluster.get_config_path(1), []
    valid = path.read_text()
    configs = (
        {"valid": valid}
        if IS_CONTROL
        else {
            "peer_timeout_ms = 200": valid.replace("peer_timeout_ms = 350", "peer_timeout_ms = 200"),
            "snapshot_bytes_per_second = 64": re.sub(
                r"snapshot_bytes_per_second = \d+", "snapshot_bytes_per_second = 64", valid
            ),
            "url with the scheme htps": valid.replace("http://127", "htps://127"),
            "missing secret_file": valid.replace("webhook.secret", "missing.secret"),
            "idempotency_window_s below timeout_s": valid + "idempotency_window_s = 10\n",
        }
    )
    for name, text in configs.items():
        path.write_text(text)
        check_exit_code = try_cli("server", "--config", path, "--check")[0]
        cluster.start_node(1)
        has_exited = poll_until(lambda: cluster.processes[1].poll() is not None, 5)
        cluster.stop_node(1)
        if check_exit_code == 0 and has_exited:
            accepted.append(name)
            print(name, "->", (cluster.get_node_directory(1) / "node.log").read_text().splitlines()[-1][:130])
    if accepted:
        return f"expected `--check` to exit 1 for a file with which the node cannot start; got exit 0 for {accepted}"


run_test(test_check)
