"""Runs scripts concurrently, each in its own namespaces, and with the cores that its header asks for."""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from header import read_header

LAUNCHER = Path(__file__).with_name("launch.py")
TIMEOUT_S = 900
# faketime names its semaphores by process id, which repeats across PID namespaces.
NAMESPACE_SETUP = "ip link set lo up && mount -t tmpfs none /dev/shm"
# The shell stays process 1 of the PID namespace: it reaps orphans, and its exit ends every process of the script.
NAMESPACE_COMMAND = [
    *["timeout", "--signal=KILL", "--foreground", str(TIMEOUT_S)],
    *["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"],
    *["sh", "-c", f'{NAMESPACE_SETUP} || exit 2; "$@"; echo $? >"$EXIT_CODE_FILE"', "sh"],
]


@dataclass(frozen=True)
class ScriptResult:
    # None if the namespace setup failed or the script timed out.
    exit_code: int | None
    output: str
    duration_s: float


def run_script(script: Path) -> ScriptResult:
    start_time = time.monotonic()
    # Not pytest's `tmp_path`, whose length exceeds the limit of a Unix socket's path.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        exit_code_file = Path(temporary_directory) / "exit-code"
        process = subprocess.run(
            [*NAMESPACE_COMMAND, sys.executable, LAUNCHER, script, os.environ["HOMESTATE"]],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
            env={**os.environ, "TMPDIR": temporary_directory, "EXIT_CODE_FILE": str(exit_code_file)},
        )
        exit_code = int(exit_code_file.read_text()) if process.returncode == 0 else None
    return ScriptResult(exit_code, process.stdout, time.monotonic() - start_time)


def run_scripts(scripts: Iterable[Path], core_count: int) -> Iterator[tuple[Path, ScriptResult]]:
    """Starts the longest script that fits into the free cores, and yields each result when its script ends."""
    headers = {script: read_header(script) for script in scripts}
    core_counts = {script: min(header.core_count, core_count) for script, header in headers.items()}
    pending = sorted(headers, key=lambda script: -headers[script].duration_s)
    running: dict[Future[ScriptResult], Path] = {}
    with ThreadPoolExecutor(core_count) as executor:
        while pending or running:
            for script in list(pending):
                if sum(core_counts[other] for other in [script, *running.values()]) <= core_count:
                    pending.remove(script)
                    running[executor.submit(run_script, script)] = script
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                yield running.pop(future), future.result()
