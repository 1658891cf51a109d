"""An action is refused as expired too early if its device read a lagging cluster time and then rebooted."""

from common import check_seed

check_seed(920006935, "an action that expires at")
