#!/usr/bin/env python3
"""Runs a workload, samples the servers' cores with `perf`, and prints their CPU time per reconnect by kind of work.

Usage: scripts/account-cpu.py HOMESTATE_SIM WORKLOAD [ARGUMENTS OF `homestate-sim run`...]

The workload needs `cold_start`. Sampling whole cores needs root or `kernel.perf_event_paranoid` 0, and distorts less
than following the processes. A user-space sample counts for the function that it is in, so any release build will do.
"""

import collections
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

# The address and the function of each stack frame, innermost first.
Frames = list[tuple[str, str]]

SAMPLE_INTERVAL_US = 250
# The devices connect for this long after the cold start, before the measured phase.
START_DELAY_S = 1.8
FILE_CALLS = r"vfs_write|fsync|sync_file|openat|mkdir|statx|fcntl|unlink|rename"

# The first match counts. Each pattern is searched in the thread's name followed by the kernel's stack.
KERNEL_RULES = [
    ("page faults and mappings", r"exc_page_fault|mprotect|madvise|mmap|munmap|sys_brk"),
    ("TCP send", r"tcp_sendmsg|sys_sendto|sock_write_iter"),
    ("TCP receive", r"sys_recvfrom"),
    ("TCP accept and close", r"accept4|tcp_close|epoll_ctl"),
    ("WAL writes", rf"^raft-wal.*({FILE_CALLS})"),
    ("household writes and syncs", rf"^(storage-write|raft-checkpoint).*({FILE_CALLS}|close)"),
    ("indexing and scrub", r"^storage-"),
    ("archive", r"^worker"),
    ("household reads", r"pread|vfs_read.*ext4|openat|fadvise|fcntl"),
    ("epoll, futexes and timers", r"epoll|futex|timerfd|sched_yield|nanosleep|eventfd"),
    ("other", r""),
]
# Each pattern is searched in the function's name.
USER_RULES = [
    ("encryption", r"aes|gcm|ghash"),
    ("handshake", r"p256|25519|^fe_|ring_core|^<?ring::|sha256|rustls|webpki|x509|asn1|der_parser|untrusted|_mont"),
    ("zstd", r"ZSTD|HUF_|FSE_|HIST_"),
    ("copies", r"memmove|memcpy|memset"),
    ("checksums", r"crc32"),
    ("allocator", r"malloc|free|realloc|unlink_chunk|^_?mi_|__rust_(de)?alloc|__rdl_"),
    ("key columns", r"homestate_core::batch|KeyFilter|memchr|from_utf8"),
    ("serialization", r"postcard|serde|shared_bytes|protobuf"),
    ("Raft", r"homestate_consensus|raft::|arc_swap"),
    ("storage", r"homestate_storage|homestate_fs|homestate_backup"),
    ("authority and gate", r"homestate_authority|homestate_core"),
    ("sessions and frames", r"homestate_server|homestate_net"),
    ("executor", r"homestate_executor|tokio|mio::|async_task|futures|parking_lot|epoll_wait|clock_gettime|std::"),
    ("collections and other", r""),
]


def classify_sample(thread: str, frames: Frames) -> tuple[str, str]:
    """Returns `kernel` or `user`, and the kind of work."""
    kernel_frames = [function for address, function in frames if len(address) == 16 and address.startswith("ffff")]
    if kernel_frames:
        space, rules, text = "kernel", KERNEL_RULES, " ".join([thread, *reversed(kernel_frames)])
    else:
        space, rules, text = "user", USER_RULES, frames[0][1] if frames else ""
    return space, next(name for name, pattern in rules if re.search(pattern, text))


def read_samples(profile_path: str, pids: list[int]) -> Iterator[tuple[str, Frames]]:
    command = ["perf", "script", "-i", profile_path, "--pid", ",".join(map(str, pids)), "-F", "comm,ip,sym"]
    for block in subprocess.run(command, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        if block.strip():
            thread, *lines = block.strip().split("\n")
            yield thread.strip(), [(*line.split(None, 1), "")[:2] for line in lines]


def list_server_pids(runner_pid: int) -> list[int]:
    pids = [int(pid) for pid in Path(f"/proc/{runner_pid}/task/{runner_pid}/children").read_text().split()]
    return [pid for pid in pids if b"\0worker\0" not in Path(f"/proc/{pid}/cmdline").read_bytes()]


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        profile_path, profiler = f"{directory}/perf.data", None
        command = [sys.argv[1], "run", *sys.argv[2:], "--out", f"{directory}/run"]
        runner = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        for line in runner.stderr:
            sys.stderr.write(line)
            if "cold_start took" in line:
                pids = list_server_pids(runner.pid)
                cores = ",".join({str(core) for pid in pids for core in os.sched_getaffinity(pid)})
                options = ["-e", "cpu-clock", "-c", f"{SAMPLE_INTERVAL_US}000", "-D", str(int(START_DELAY_S * 1000))]
                profiler = subprocess.Popen(["perf", "record", "-qg", "-C", cores, *options, "-o", profile_path])
            elif "drain took" in line:
                profiler.send_signal(signal.SIGINT)
        report = runner.stdout.read()
        if runner.wait() != 0 or profiler is None:
            sys.exit(f"{report}the run failed with exit code {runner.returncode}")
        profiler.wait()
        cpu_s, reconnect_ms = map(float, re.search(r"server CPU: ([\d.]+) s, ([\d.]+) ms per", report).groups())
        sample_us = SAMPLE_INTERVAL_US * reconnect_ms / (cpu_s * 1000)
        kinds, threads = collections.Counter(), collections.Counter()
        for thread, frames in read_samples(profile_path, pids):
            kinds[classify_sample(thread, frames)] += sample_us
            threads[thread] += sample_us
    result = {"reported_us": round(reconnect_ms * 1000), "sampled_us": round(threads.total())}
    result["threads"] = {thread: round(time_us) for thread, time_us in threads.most_common()}
    for (space, name), time_us in kinds.most_common():
        result.setdefault(space, {})[name] = round(time_us)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
