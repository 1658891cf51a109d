# A reported commit kept its slot at the gate

**Found by** a model tester of the core, as a lead from the code.

**Symptom.** After a report of `succeeded`, an unclaimed commit counted among the household's 256 held actions until its expiry.

**Cause.** Only a claim or `not_run` removed its index entry.

**Fix.** The settlement of any outcome removes it, except during a restore hold.

**Test.** `report_on_an_unclaimed_commit_frees_its_slot` failed before the fix.

**Cost.** None.
