"""Audits the real programs: `python -m tests.audit run BINARY`, or `check DIRECTORY` for an earlier record.

A run uses the loopback ports 14000 to 17999, so give it a network namespace of its own. The seed fixes the random
choices, but not the schedule of threads. The exit code is 1 after a violation, and the record is then kept.
"""

import argparse
import shutil
import sys
import tempfile
from collections.abc import Callable, Collection
from pathlib import Path

from .recorder.faults.schedule import FAULT_NAMES
from .recorder.options import PROFILES, TOPOLOGIES, Options
from .recorder.run import record_run
from .report import print_report


def build_name_parser(known_names: Collection[str]) -> Callable[[str], tuple[str, ...]]:
    def parse_names(text: str) -> tuple[str, ...]:
        names = tuple(filter(None, text.split(",")))
        if unknown_names := set(names) - set(known_names):
            raise argparse.ArgumentTypeError(f"unknown {sorted(unknown_names)}; expected {', '.join(known_names)}")
        return names

    return parse_names


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m tests.audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("check", help="check an earlier record").add_argument("directory", type=Path)
    run = commands.add_parser("run", help="record a run and check it")
    run.add_argument("binary", type=Path, help="the homestate program")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--topology", choices=TOPOLOGIES, default="three")
    run.add_argument(
        "--profiles",
        type=build_name_parser(PROFILES),
        default="busy,rollback,damage,overlap,pair,quiet",
        help=f"one household for each name, from {', '.join(PROFILES)}",
    )
    run.add_argument("--faults", type=build_name_parser(FAULT_NAMES), default=FAULT_NAMES, help=", ".join(FAULT_NAMES))
    run.add_argument("--exclude-faults", type=build_name_parser(FAULT_NAMES), default=())
    run.add_argument("--round-count", type=int, default=1, help="how often each cluster fault is injected")
    run.add_argument("--operation-count", type=int, default=100, help="the least that each client performs")
    run.add_argument("--output-directory", type=Path, help="a new directory, which is kept; by default a temporary one")
    return parser.parse_args()


def run_audit(arguments: argparse.Namespace) -> bool:
    if arguments.output_directory:
        arguments.output_directory.mkdir(parents=True)
    directory = Path(arguments.output_directory or tempfile.mkdtemp(prefix="homestate-audit-")).resolve()
    options = Options(
        binary=arguments.binary.resolve(),
        seed=arguments.seed,
        output_directory=directory,
        topology=arguments.topology,
        profiles=arguments.profiles,
        faults=frozenset(arguments.faults) - frozenset(arguments.exclude_faults),
        round_count=arguments.round_count,
        operation_count=arguments.operation_count,
    )
    record_run(options)
    has_passed = print_report(directory)
    if has_passed and not arguments.output_directory:
        shutil.rmtree(directory)
    return has_passed


if __name__ == "__main__":
    parsed = parse_arguments()
    sys.exit(not (run_audit(parsed) if parsed.command == "run" else print_report(parsed.directory)))
