# A daemon wrote a transfer to a new guard under an empty mount point

- **Found by:** a model tester of the fixes.
- **Symptom:** after the volume's return a restore was not detected, and donor and recipient each spent the amount.
- **Cause:** a write created a missing guard file.
- **Fix:** a missing file fails the step before its commit. The next step treats the guard as lost, as an open does.
- **Test:** `open_store_does_not_create_its_missing_guard_again` failed without the fix.
- **Cost:** a guard that is deleted under an open store fails one call, and strands the share.
