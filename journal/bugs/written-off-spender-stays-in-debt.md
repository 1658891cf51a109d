# A device that spent while it downloaded its write-off got no share again

**Found by.** A model tester of the core.

**Symptom.** Its `local_share` stayed 0 in every later period.

**Cause.** A spend first releases what is recalled. After a write-off that is the whole share, which the check before had counted
as usable, so the balance became negative.

**Fix.** A holder whose write-off is charged has no usable share until the authority has its release.

**Test.** `holder_that_knows_of_its_charged_write_off_spends_nothing_before_its_release` failed without the fix. The script
passes.

**Cost.** Its escrow actions go to the gate for one more round trip.
