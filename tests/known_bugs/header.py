"""Lists the scripts, and parses the comment that begins one. Each of its three statements is optional:

# Known issue, rank 2: The description, which may continue
# on further lines.
# Not strict: the reason why the bug may not show in a run.
# Needs 8 cores for 200 s.
"""

import re
from dataclasses import dataclass
from pathlib import Path

SCRIPTS = sorted(path for path in Path(__file__).parent.glob("scripts/*/*.py") if path.stem != "common")
HEADER_PATTERN = re.compile(
    r"(?:# Known issue, rank (?P<rank>[123]): (?P<description>.+\n(?:# (?!Not strict|Needs \d).+\n)*))?"
    r"(?P<not_strict># Not strict: .+\n)?"
    r"(?:# Needs (?P<core_count>\d+) cores? for (?P<duration_s>\d+) s\.\n)?"
    r"(?!#)"
)
DEFAULT_CORE_COUNT = 2
DEFAULT_DURATION_S = 30


@dataclass(frozen=True)
class Header:
    # None if the script shows no open bug, and so must pass.
    rank: int | None
    description: str
    is_strict: bool
    core_count: int
    # An estimate, which only orders the scripts.
    duration_s: int


def read_header(script: Path) -> Header:
    match = HEADER_PATTERN.match(script.read_text())
    if not match:
        raise ValueError(f"{script} begins with a comment that does not have the form in {__file__}")
    return Header(
        rank=int(match["rank"]) if match["rank"] else None,
        description=(match["description"] or "").replace("\n# ", " ").strip(),
        is_strict=not match["not_strict"],
        core_count=int(match["core_count"] or DEFAULT_CORE_COUNT),
        duration_s=int(match["duration_s"] or DEFAULT_DURATION_S),
    )
