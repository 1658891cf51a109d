# Attempted fixes that are not merged

## Two held actions of one caller conflict

`held-actions-attempt.patch` lets a held action's write supersede its caller's earlier one. It passes the bug's script and two new tests.
The simulator then fails P1 with "neither shows nor supersedes the put": seed 1466952, and seed 2 of the test of full rounds.
The checker may not model the new superseding, but a real loss was not ruled out. The patch does not cover actions that wait at the gate.

## Read errors, and repairs after a cloud restore

`store-repair-attempt.patch` has these parts:

| Part | State |
|---|---|
| A repair keeps a lost log's purge horizon, so that a put cannot hide a purged delete | Its test fails without it. It may be merged alone |
| A Rust test for `device_read_error_is_never_repaired.py` | It fails without that fix |
| A rebuild after a read error keeps the old files, and a later sync recovers the device's writes | Its test fails without it. It breaks erasure: `compact` leaves deleted values in those files |
| A reupload lists the predecessor of a destroyed write as skipped | Unproven: its test also passes without it |
| Four wider waivers in the simulator and the checker | No second model has checked them |

With `--kinds device-damage restore-cycle`, 8 of 12,000 seeds fail at 7a9cc03. With the patch, 108210 of those still fails, and so do
119155, 121477 and 123891 of 12,000 others. None of the four is traced, and each may be a real loss. Other seeds may pass only through the waivers.
