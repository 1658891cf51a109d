# The upgraded devices of a household that 0.1.0 deleted keep spending, and the operator cannot stop them

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/upgrade/upgrade-forgets-deleted-household.py`.

- Rank 3 (bounded by the share). Promises: OPS-11; operations.md: "Its devices stop spending when they learn of it"; CHANGELOG.md: "Deleted households stay deleted, and their devices stop spending".
- Trigger: plain use. `household delete` under 0.1.0, then the upgrade. Needs OLD_HOMESTATE.
- Expected: the device stops spending, at the latest after the operator repeats the deletion. Got: the repeated `household delete` exits 1; the device is told that the household "may be waiting for a restore", and commits and runs an `escrow` action.
- Cause: 0.1.0 stored no deletion record, and `delete_household` (crates/homestate-server/src/admin/life_cycle.rs) returns 404 for an unknown household without writing one. The upgrade alone cannot tell; the repeated command could.
- Repeated: 3 of 3. Control (the deletion follows the upgrade): exit 0, refused. common.py: `upgrade`.
