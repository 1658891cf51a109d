"""CLI-14: the retry of a service's put that a device received must return the first version, also during a restore
hold."""

from common import IS_CONTROL, run_test, sync_all


def test(cluster):
    (phone,) = cluster.join_devices("phone")
    cluster.create_backup()
    phone.sync()
    cluster.start_archive_outage()
    request = {"key": "x", "value": "1", "request_id": "r"}
    _, first = cluster.call_service("put", **request)
    phone.sync()
    cluster.restore_backup()
    if IS_CONTROL:
        sync_all(phone)
    status, second = cluster.call_service("put", **request)
    sync_all(phone)
    if status == 503:
        _, second = cluster.call_service("put", **request)
    return second == first, f"expected {first}, got {second}"


run_test(test)
