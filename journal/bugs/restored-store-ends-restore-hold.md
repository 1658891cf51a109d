# A restored store ended the restore hold

**Found by.** A model's audit of the documents, which listed it as a limit. A model tester reproduced it on real
processes.

**Symptom.** A cloud restore lost a commit, and the only store that had it was replaced by its backup. Its sync ended
the hold, and the effect ran again with no override.

**Cause.** The store sent its report as soon as it had merged its guard, although the guard had shown that data was
missing.

**Fix.** A store that is behind its guard, has none, or whose repair reported a loss withholds the report while it is
awaited. It keeps that fact in a local document, and in a system item from which `household inspect` lists
`incomplete_reports`. It reports after an override.

**Test.** `restore_rules::reports::lost_data`. The tests of the restored store and of the copy failed without the fix;
the two of repairs were written after it. The simulator's operator overrides a hold that awaits only such stores, and
waives nothing more. The upgrade test of a 0.1.0 hold opened its store without a guard, so it was given one.

**Cost.** Such a hold needs the operator. A store of an earlier release still ends it. A rollback that the guard does
not show, because it undid only plain writes, stays undetected.
