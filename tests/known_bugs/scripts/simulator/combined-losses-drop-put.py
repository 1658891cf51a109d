"""A put is missing after repeated cloud restores with restored or damaged devices. The cause is not traced."""

from common import check_seed

check_seed(
    1275,
    "P1: final state of Device(0) neither shows nor supersedes the put",
    "--kinds",
    "restore-cycle,removal,combined-loss,device-restore,device-damage,service,refund",
)
