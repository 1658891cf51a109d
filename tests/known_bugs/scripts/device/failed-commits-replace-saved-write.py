"""After two commits fail in fsync, a kill makes the next open discard a later saved write and upload a part of a failed
one.

Needs strace, which makes fsync return ENOSPC, as a file system that allocates at writeback does when it is full. No
byte of any file is changed. --control has one failed commit instead of two."""

import contextlib
import json
import os
import subprocess
import time

from common import IS_CONTROL, Violation, generate_text, require, run_scenario

ITEM_COUNT = 4000


@contextlib.contextmanager
def fail_fsync(pid):
    command = [
        "strace",
        "-f",
        "-p",
        str(pid),
        "-o",
        os.devnull,
        "-e",
        "trace=fsync,fdatasync",
        "-e",
        "inject=fsync,fdatasync:error=ENOSPC",
    ]
    tracer = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    try:
        require("attached" in tracer.stderr.readline(), "strace did not attach")
        time.sleep(0.5)
        yield
    finally:
        tracer.terminate()
        tracer.wait()


def run_test(cluster):
    laptop, phone = cluster.join_device("laptop"), cluster.join_device("phone")
    laptop.import_lines({"key": f"memory/{index:05}", "value": "confirmed"} for index in range(ITEM_COUNT))
    laptop.run("sync")
    laptop.import_lines({"key": f"note/{index}", "value": generate_text(300)} for index in range(30))
    laptop.start_daemon("--offline")
    laptop.call("put", key="note/30", value="saved")
    with fail_fsync(laptop.process.pid):
        for step in (10,) if IS_CONTROL else (10, 1000):
            lines = [
                json.dumps({"key": f"memory/{index:05}", "value": "failed"}) for index in range(0, ITEM_COUNT, step)
            ]
            require(
                laptop.try_run("import", "-", stdin="\n".join(lines))[0] == 1,
                "an import succeeded although fsync failed",
            )
    laptop.call("put", key="rule/red-eye", value="never")
    laptop.process.kill()
    laptop.process.wait()

    read_error = laptop.try_run("get", "rule/red-eye")[1].get("error")
    sync_results = [laptop.try_run("sync") for _ in range(2)]
    print("first sync:", str(sync_results[0])[:500])
    phone.run("sync")
    values = phone.get_values("rule/red-eye")
    failed_count = sum(item["versions"][0]["value"] == "failed" for item in phone.run("list", "memory/")["items"])
    if values != ["never"] or failed_count or read_error:
        raise Violation(
            f"expected rule/red-eye = ['never'] and no value of a failed import on another device, got {values} and "
            f"{failed_count} such values; the offline read's error: {read_error}"
        )


run_scenario(run_test)
