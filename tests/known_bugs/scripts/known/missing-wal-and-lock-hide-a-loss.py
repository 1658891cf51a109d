"""A store without its WAL and `store.lock` must show its saved writes or report the damage."""

from common import IS_CONTROL, run_test


def test(cluster):
    (phone,) = cluster.join_devices("phone")
    phone.run("put", "rule/red_eye", "allowed")
    phone.run("compact")
    with phone.serve("--offline") as call:
        call("put", key="rule/red_eye", value="forbidden")
        phone.daemon.kill()
    if not IS_CONTROL:
        for name in ("store.sqlite-wal", "store.lock"):
            (phone.directory / name).unlink()
    exit_code, item = phone.run_with_exit_code("get", "rule/red_eye", exit_codes=(0, 1))
    values = item and [version["value"] for version in item["versions"]]
    return exit_code == 1 or values == [
        "forbidden"
    ], f"expected ['forbidden'] or an error, got {values} with exit {exit_code}"


run_test(test)
