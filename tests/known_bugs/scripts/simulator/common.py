"""Runs seeds of the simulator that HOMESTATE_SIM names."""

import os
import re
import subprocess
import sys


def check_seeds(seeds, *options):
    """Exits 1 if the simulator reports a violation in any of `seeds`, and 2 if it reports no result."""
    for seed in seeds:
        command = [os.environ["HOMESTATE_SIM"], "simulate", "--seed", str(seed), *options]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")
        print(result.stdout, end="")
        if not (summary := re.search(r"^1 seeds?, ([01]) with a violation", result.stdout, re.MULTILINE)):
            sys.exit(2)
        if summary[1] == "1":
            sys.exit(1)
