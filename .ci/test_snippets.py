"""Runs the code blocks of README.md and docs/. `.ci/bindings` provides the programs and the wheel.

The `sh` and `python` blocks of a page run in order, in one shell in a scratch directory. `json` and `toml` blocks are
parsed, and `rust` blocks must be doctests. A block with `not-run` after its language is skipped.

The blocks of the previous release run too, with its examples and workloads and today's programs.
"""

import json
import os
import re
import shlex
import signal
import subprocess
import textwrap
from pathlib import Path

import pytest
import tomllib

REPOSITORY = Path(__file__).parents[1]
PREVIOUS_RELEASE = "06cc3c67"
PAGES = sorted(
    str(path.relative_to(REPOSITORY)) for glob in ["README.md", "docs/*.md"] for path in REPOSITORY.glob(glob)
)
TIMEOUT_S = 600

# The dev build is on PATH and in target/release, and CI has run the tests, so a page's `cargo` compiles nothing.
PRELUDE = """
set -e -o pipefail
trap 'status=$?; kill $(jobs -p) 2>/dev/null || true; wait; exit $status' EXIT
cargo() {
  case "$*" in
    build* | install* | "test --workspace") ;;
    "run --release -- "*) homestate "${@:4}" ;;
    *) echo "no substitute for: cargo $*" >&2; return 1 ;;
  esac
}
"""


def run_git(*arguments: str) -> bytes:
    return subprocess.run(["git", *arguments], cwd=REPOSITORY, stdout=subprocess.PIPE, check=True).stdout


def read_blocks(page: str, commit: str | None = None) -> list[tuple[str, str]]:
    """Returns the language and the text of each block that is not marked `not-run`."""
    markdown = run_git("show", f"{commit}:{page}").decode() if commit else (REPOSITORY / page).read_text()
    blocks = re.findall(r"^ *```([^\n]*)\n(.*?)^ *```", markdown, re.DOTALL | re.MULTILINE)
    return [(info, textwrap.dedent(text)) for info, text in blocks if "not-run" not in info.split()]


QUICK_START = read_blocks("docs/cli.md")[0][1]
CREATE_INVITE = """
create_invite() { homestate household invite --cluster cluster --household "$household" --member gisela --role owner; }
"""
# What a page's text assumes that the reader already has.
SETUP_SCRIPTS = {
    "docs/backup.md": QUICK_START,
    "docs/bindings.md": QUICK_START + CREATE_INVITE + "mv laptop first-device; export invite=$(create_invite)",
    "docs/checker.md": f"mkdir OUT; cp -r '{REPOSITORY}/crates/homestate-check/tests/fixtures' OUT/history",
    "docs/console.md": QUICK_START,
    "docs/contracts.md": QUICK_START + "ln -s /bin/true book-flight",
    "docs/erasure.md": QUICK_START,
    "docs/escrow.md": QUICK_START
    + CREATE_INVITE
    + 'for name in watch phone; do homestate join --dir $name --name $name "$(create_invite)"; done',
    "docs/family.md": QUICK_START,
    "docs/http-api.md": QUICK_START,
    "docs/scopes.md": QUICK_START,
}
EXPECTED_OUTPUTS = {
    "README.md": "XY456",
    "docs/bindings.md": "COMMITTED",
    "docs/cli.md": "trip-17 (book_flight): committed",
    "docs/contracts.md": "trip-19 (book_flight): committed",
    "docs/http-api.md": '"state":"committed"',
    "docs/tutorial.md": "trip-1 (book_flight): refused",
}


def run_script(script: str, directory: Path) -> str:
    (directory / "target").mkdir()
    (directory / "target/release").symlink_to(REPOSITORY / "target/debug")
    for name in ["Cargo.lock", "Cargo.toml", "crates", "examples", "workloads"]:
        if not (directory / name).exists():
            (directory / name).symlink_to(REPOSITORY / name)
    environment = {name: value for name, value in os.environ.items() if not name.startswith("HOMESTATE_")}
    environment["XDG_STATE_HOME"] = str(directory / "state")
    options = {"cwd": directory, "env": environment, "stdout": subprocess.PIPE, "text": True, "start_new_session": True}
    with subprocess.Popen(["bash", "-c", script], **options) as process:
        try:
            output = process.communicate(timeout=TIMEOUT_S)[0]
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGTERM)
            raise
    assert process.returncode == 0, f"{script}\n{output}"
    return output


def build_python_command(text: str) -> str:
    return "python -c " + shlex.quote("import os; invite = os.getenv('invite')\n" + text)


@pytest.mark.parametrize("page", [page for page in PAGES if read_blocks(page)])
def test_code_blocks(page: str, tmp_path: Path) -> None:
    commands = []
    for language, text in read_blocks(page):
        if language == "sh":
            commands.append(text)
        elif language == "python":
            commands.append(build_python_command(text))
        elif language == "json":
            json.loads(text)
        elif language == "toml":
            tomllib.loads(text)
        elif language == "rust":
            crate_roots = REPOSITORY.glob("crates/*/src/lib.rs")
            assert any(f'include_str!("../../../{page}")' in path.read_text() for path in crate_roots), "not a doctest"
        elif language == "ts":
            assert page == "docs/typescript.md", "`.ci/typescript` runs only that page"
        else:
            assert language in ["text", "mermaid"], f"no runner for language {language!r}; mark the block not-run"
    output = run_script("\n".join([PRELUDE, SETUP_SCRIPTS.get(page, ""), *commands]), tmp_path)
    assert EXPECTED_OUTPUTS.get(page, "") in output


PREVIOUS_PAGES = [
    page
    for page in run_git("ls-tree", "--name-only", PREVIOUS_RELEASE, "README.md", "docs/").decode().split()
    if page.endswith(".md") and read_blocks(page, PREVIOUS_RELEASE)
]


@pytest.mark.parametrize("page", PREVIOUS_PAGES)
def test_code_blocks_of_the_previous_release(page: str, tmp_path: Path) -> None:
    archive = run_git("archive", PREVIOUS_RELEASE, "examples", "workloads")
    subprocess.run(["tar", "-x", "-C", tmp_path], input=archive, check=True)
    previous_quick_start = read_blocks("docs/cli.md", PREVIOUS_RELEASE)[0][1]
    commands = [PRELUDE, SETUP_SCRIPTS.get(page, "").replace(QUICK_START, previous_quick_start)]
    for language, text in read_blocks(page, PREVIOUS_RELEASE):
        if language == "sh":
            commands.append(text)
        elif language == "python":
            commands.append(build_python_command(text))
        elif language == "rust":
            # Each has only functions, so it is compiled and not run.
            options = ["--edition=2024", "--crate-type=lib", "--emit=metadata", "--out-dir", tmp_path, "-Adead_code"]
            options += [f"--extern={name}=target/debug/lib{name}.rlib" for name in ["homestate", "homestate_powerloss"]]
            options += ["-L", "target/debug/deps"]
            subprocess.run(["rustc", *options, "-"], cwd=REPOSITORY, input=text, text=True, check=True)
    if page == "docs/bindings.md":
        commands.append("python examples/assistant/main.py cluster")
    assert EXPECTED_OUTPUTS.get(page, "") in run_script("\n".join(commands), tmp_path)
