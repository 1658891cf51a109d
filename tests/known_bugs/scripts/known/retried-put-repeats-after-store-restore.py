"""CLI-14: a put that is retried on a restored store, before its next sync, must be stored once."""

import shutil

from common import IS_CONTROL, run_test, sync_all


def test(cluster):
    (phone,) = cluster.join_devices("phone")
    shutil.copytree(phone.directory, cluster.root / "snapshot")

    def put_item():
        with phone.serve("--offline") as call:
            call("put", key="x", value="1", request_id="r")

    put_item()
    phone.sync()
    shutil.rmtree(phone.directory)
    (cluster.root / "snapshot").rename(phone.directory)
    if IS_CONTROL:
        phone.sync()
    put_item()
    sync_all(phone)
    values = phone.get_values("x")
    return values == ["1"], f"expected ['1'], got {values}"


run_test(test)
