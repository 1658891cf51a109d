"""The shell command that runs device effects, and the import of its log into the record."""

import json
import re
import shlex
import time
from pathlib import Path

from ..record import get_time
from ..scenario import get_mode_outcome
from ..values import decode_value
from .runner import Runner


def build_handler_command(log_directory: Path) -> str:
    # One file for each effect, because the shell's printf splits a long line into several writes.
    return (
        f'read -r line; printf "%s" "$line" > {shlex.quote(str(log_directory))}/$(date +%s.%N)-$$; '
        'case "$line" in *mode-slow*) sleep 0.7;; *mode-failed*) exit 10;; *mode-unknown*) exit 1;; esac'
    )


def import_handler_log(runner: Runner, log_directory: Path) -> None:
    clock_offset_s = time.time() - get_time()
    for path in sorted(log_directory.iterdir()):
        line = path.read_text(errors="replace")
        request_id, mode = re.search(r'"request_id":"([^"]+)"', line), re.search(r"mode-\w+", line)
        if not request_id:
            continue
        try:
            payload_id = decode_value((json.loads(line)["payload"] or {}).get("text"))
        except ValueError:
            # The handler's parent was killed while it wrote the input, so only the request id can be compared.
            payload_id = request_id[1]
        runner.record_event(
            "effect",
            time=float(path.name.split("-")[0]) - clock_offset_s,
            request_id=request_id[1],
            executor="device",
            outcome=get_mode_outcome(mode[0] if mode else None),
            charged=None,
            payload_id=payload_id,
        )
