"""Rewrites the last section of README.md, "Known issues", from the headers of the scripts and of the Rust tests."""

import re
from collections.abc import Iterator
from pathlib import Path

from header import SCRIPTS, read_header

REPOSITORY = Path(__file__).parents[2]
README = REPOSITORY / "README.md"
HEADING = "\n## Known issues\n"
INTRODUCTION = """
Each breaks a documented promise, and CI runs its test as an expected failure. The ranks are model-labelled: **1** loses
confirmed data, repeats an effect or runs a forbidden one, overspends, breaks causal order or convergence, stops for
good, leaks private data or accepts a revoked credential; **2** is any other wrong answer, crash, hang or leak; **3** is
any other broken promise. [Further bugs and leads](journal/open-bugs/without-tests.md) have no test yet.

| Rank and test | Issue |
|---|---|
"""
RUST_TEST_PATTERN = re.compile(r"/// Known issue, rank ([123]): (.+\n(?:/// .+\n)*)#\[test]\n#\[should_panic\(expected")


def iterate_issues() -> Iterator[tuple[int, Path, str]]:
    """Yields each issue's rank, test and description."""
    for script in SCRIPTS:
        if rank := (header := read_header(script)).rank:
            yield rank, script, header.description
    for path in REPOSITORY.glob("crates/*/tests/**/*.rs"):
        for rank, description in RUST_TEST_PATTERN.findall(path.read_text()):
            yield int(rank), path, description.replace("\n/// ", " ").strip()


def render_readme() -> str:
    rows = "".join(
        f"| [{rank}]({path.relative_to(REPOSITORY)}) | {description} |\n"
        for rank, path, description in sorted(iterate_issues())
    )
    return README.read_text().partition(HEADING)[0] + HEADING + INTRODUCTION + rows


if __name__ == "__main__":
    README.write_text(render_readme())
