# The end of a hold or of a reupload could exceed a Raft entry

**Found by.** A model's reading of the code, as a lead. The tests reproduced it on a real authority.

**Symptom.** During a hold a store reported 1,100 outcomes with results of 16 KB and a lower charge. The end of the hold rewrote
all their records in one transaction of more than 16 MiB. Above 32 MiB after compression such a round fails at each retry, so the
hold never ends.

**Cause.** Three steps had no bound: the outcomes and credits after a restore, the removal of the service's repeated puts, and the
stored list of the request ids that remain to be contested.

**Fix.** Outcomes and credits stop in a full round, and the item `\0settlement` makes the next rounds continue them before any
message. The removal of repeated puts is a step of the reupload that takes several rounds. The list has the positions of the
watches, as a bitmap.

**Test.** The four tests of `restore_rules::round_sizes`, which failed without the fix.

**Cost.** Each further round reads every action record. A plain read between those rounds may show a charge before its credit.
A leader of fd4c218 ignores `\0settlement`, so the rest waits for an upgraded one.
