# `backup/closed-account-write-off-is-charged-twice`

Found by a model tester of recent fixes. Rank 2, no regression (e361adef fails too): a remainder of b382bfb4's fix of repeated-write-off-is-charged-twice. 2 of 2 runs. Promise: ESC-11 (a stranded share is never charged twice), ACT-3.

Trigger: as that find, but the lost cluster also commits an action on the day after the first write-off. Result: after the laptop's report `spent` is 600 and not 300, and a spend within the limit is refused. Needs faketime.

Cause (from the code): the new day closes the removed watch's account in the lost version. `Ledger::merge` then sees the account in one version only and keeps its write-off in `adjustment`. `reopen_accounts` later merges the closed account, which raises `written_off_before_period` without lowering `adjustment`.

No fix was attempted.
