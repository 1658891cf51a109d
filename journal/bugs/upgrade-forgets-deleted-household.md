# The devices of a household that 0.1.0 had deleted kept spending

**Found by** a model tester of the upgrade.

**How it showed.** After the upgrade, a repeated `household delete` exited 1, and the device committed an `escrow` action.

**Cause.** 0.1.0 stored no tombstone, and the deletion of an unknown household wrote none.

**Fix.** It writes one. The command still exits 1 with "not found", so that a mistyped id is noticed, and says that the id is recorded as deleted.

**Test.** `deletion_of_an_unknown_household_stops_its_devices` failed without the fix.

**Cost and limits.** The operator must repeat each deletion of 0.1.0. A second deletion of a mistyped id exits 0.
