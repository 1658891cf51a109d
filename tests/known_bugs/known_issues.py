"""Rewrites the last section of README.md, "Known issues", from the headers of the scripts."""

from pathlib import Path

from header import SCRIPTS, read_header

REPOSITORY = Path(__file__).parents[2]
README = REPOSITORY / "README.md"
HEADING = "\n## Known issues\n"
INTRODUCTION = """
Each breaks a documented promise, and CI runs its test as an expected failure. The ranks are model-labelled: **1** loses
confirmed data, repeats an effect or runs a forbidden one, overspends, breaks causal order or convergence, stops for
good, leaks private data or accepts a revoked credential; **2** is any other wrong answer, crash, hang or leak; **3** is
any other broken promise.

| Rank and test | Issue |
|---|---|
"""


def render_readme() -> str:
    headers = {script.relative_to(REPOSITORY): read_header(script) for script in SCRIPTS}
    issues = sorted((header.rank, path, header.description) for path, header in headers.items() if header.rank)
    rows = "".join(f"| [{rank}]({path}) | {description} |\n" for rank, path, description in issues)
    return README.read_text().partition(HEADING)[0] + HEADING + INTRODUCTION + rows


if __name__ == "__main__":
    README.write_text(render_readme())
