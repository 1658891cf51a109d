"""Runs one simulator seed. A change can shift a seed's random stream, so a pass proves no fix."""

import subprocess
import sys
from pathlib import Path


def check_seed(seed, expected_violation, *options):
    """Exits 1 for a violation whose text has `expected_violation`, 0 for none, and 2 for any other failure."""
    command = [Path(sys.argv[1]).with_name("homestate-sim"), "simulate", "--seed", str(seed), *options]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    print(result.stdout)
    sys.exit(0 if result.returncode == 0 else 1 if expected_violation in result.stdout else 2)
