# Known issue, rank 2: A peer sends a new device an unsent value that was deleted before its enrollment, if the
# deleter's clock is fast.
"""A peer must not send a new device an unsent value that was deleted before its enrollment, by a fast clock.

With `--control` that clock is right.
"""

from common import (
    IS_CONTROL,
    PEER_ADDRESS,
    build_clock_environment,
    list_files_with,
    run_test,
    sync_all,
    sync_peer,
    try_run,
)


def test(cluster):
    laptop, phone, hub = cluster.join_devices("laptop", "phone", "hub")
    if not IS_CONTROL:
        laptop.env |= build_clock_environment(600)
    phone.run("put", "note", "secret-note")
    sync_peer(laptop, phone)
    laptop.run("delete", "note")
    (tablet,) = cluster.join_devices("tablet", member="kim", role="member")
    sync_all(hub)
    # The laptop learns of the enrollment, and the hub does not upload its writes.
    sync_peer(laptop, hub)
    with laptop.serve("--offline", "--listen", PEER_ADDRESS):
        exit_code, _, error = try_run(tablet, "sync", "--peer", PEER_ADDRESS, "--timeout", 8)
    files = list_files_with(tablet.directory, "secret-note")
    return (
        not files,
        f"the peer sync exited {exit_code} ({error.strip()[:80]!r}); files with the deleted value: {files}",
    )


run_test(test)
