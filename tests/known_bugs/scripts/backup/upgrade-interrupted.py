# Needs 3 cores for 180 s.
"""Runs upgrade-whole-household.py from each release, and kills the migrations midway."""

import os
import runpy
from pathlib import Path

os.environ.update(UPGRADE_KILLS="1", UPGRADE_PATHS="0.1.0 0.2.0 0.3.0 0.4.0")
runpy.run_path(str(Path(__file__).with_name("upgrade-whole-household.py")))
