"""Prints docs/known-issues.md, from the `# Known issue, rank N:` comment that begins the script of each open bug."""

import re
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
SCRIPTS = sorted(path for path in Path(__file__).parent.glob("scripts/*/*.py") if path.stem != "common")
PAGE_HEADER = """\
# Known issues

Each entry breaks a documented promise. Its link is a script that shows it, which CI runs as an expected failure. The
ranks are model-labelled: **1** loses confirmed data, repeats an effect or runs a forbidden one, overspends, breaks
causal order or convergence, stops for good, or accepts a revoked credential; **2** is any other wrong answer, hang or
leak; **3** is any other broken promise. What no implementation can promise is in the
[guarantees](guarantees.md#what-is-not-promised).

| Rank | Trigger and result |
|---|---|
"""
PAGE_FOOTER = """
About one in 4,000 [simulated histories](../journal/simulator.md#the-long-run-of-f4036446) with all features fails,
and those have no scripts. They include a false `contested`, a needless `group_failed`, an unflagged put beside an
erasure, and actions that stay held.
"""


@dataclass(frozen=True, order=True)
class KnownIssue:
    rank: int
    script: Path
    description: str


def read_known_issue(script: Path) -> KnownIssue | None:
    """Returns None if `script` has no such comment, and so must pass."""
    match = re.match(r"# Known issue, rank (\d): (.*\n(?:# .*\n)*)", script.read_text())
    return KnownIssue(int(match[1]), script, match[2].replace("\n# ", " ").strip()) if match else None


def render_page() -> str:
    issues = sorted(filter(None, map(read_known_issue, SCRIPTS)))
    rows = (
        f"| [{issue.rank}](../{issue.script.relative_to(REPOSITORY)}) | {issue.description} |\n" for issue in issues
    )
    return PAGE_HEADER + "".join(rows) + PAGE_FOOTER


if __name__ == "__main__":
    print(render_page(), end="")
