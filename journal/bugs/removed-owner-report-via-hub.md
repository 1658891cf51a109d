# The cloud applied a removed device's report

**Found by:** a model tester of the gate.

**Symptom:** A removed owner reported an `unknown` booking as `failed` and synchronized with a hub. The cloud refunded
it, and a second action with its idempotency key ran.

**Cause:** The authority checked for removed devices only among user writes.

**Fix:** The authority reverts what a removed device's report changes in a record that it already has, deletes the
report's receipt, and sets the reason `conflict`. A reupload after a restore is exempt, because it also brings back
reports that preceded the removal.

**Test:** `relayed_report_of_a_removed_device_is_not_applied` in `crates/homestate/tests/actions`. It failed before the
fix.

**Cost:** A report that preceded the removal and arrives after it is reverted too. An owner can repeat it.
