"""A device's final state shows a put that another write has superseded."""

from common import check_seed

check_seed(1000077869, "shows the superseded put")
