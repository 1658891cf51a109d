"""The final state of a device lacks a put that it must show"""

from common import check_seed

check_seed(990026763, "neither shows nor supersedes")
