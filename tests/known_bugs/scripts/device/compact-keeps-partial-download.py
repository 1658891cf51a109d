"""`compact` leaves a deleted value in store.sqlite, in the stored prefix of an interrupted download from a peer.

--control omits the interrupted peer sync.
"""

import os

from common import IS_CONTROL, Proxy, Violation, require, run_scenario


def run_test(cluster):
    hub, phone = cluster.join_device("hub"), cluster.join_device("phone")
    value, value_path = os.urandom(500_000), cluster.root / "value"
    value_path.write_bytes(value)
    hub.run("put", "secret", "--file", value_path)
    hub.start_daemon("--listen", "127.0.0.1:7400")
    hub.call("sync")
    if not IS_CONTROL:
        proxy = Proxy("127.0.0.1:7400", bytes_per_s=100_000)
        require(
            phone.try_run("sync", "--peer", proxy.address, "--timeout", "3")[0] == 1,
            "the peer sync was not interrupted",
        )
    for arguments in (["sync"], ["delete", "secret"], ["sync"], ["compact"]):
        phone.run(*arguments)
    stored_bytes = b"".join(path.read_bytes() for path in phone.directory.iterdir())
    sample_count = sum(value[offset : offset + 32] in stored_bytes for offset in range(0, len(value), 1000))
    if sample_count:
        raise Violation(
            f"expected no part of the deleted value in the files after compact, got {sample_count} of 500 samples"
        )


run_scenario(run_test)
