"""`export` through a daemon never ends if the daemon stops responding after the first bytes of its answer."""

import signal
import subprocess
import threading

from common import IS_CONTROL, require, run_test, wait_until

TIMEOUT_S = 90


def test(cluster):
    hub = cluster.join_device("hub")
    hub.import_items((f"memory/{index:05}", "x" * 1000) for index in range(30000))
    hub.start_daemon("--offline")
    export = hub.start_process("export", stdout=subprocess.PIPE)
    require(export.stdout.readline(), "export printed nothing")
    if not IS_CONTROL:
        hub.daemon.send_signal(signal.SIGSTOP)
    threading.Thread(target=export.stdout.read, daemon=True).start()
    if not wait_until(lambda: export.poll() is not None, TIMEOUT_S):
        return (
            f"expected export to fail after 10 s without a response; got a process that still waits after {TIMEOUT_S} s"
        )


run_test(test)
