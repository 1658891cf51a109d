# An action stayed held for ever after a restore and a repair

**Found by** the simulator, in seed 940095630.

**Symptom.** The action's status named a restore hold that had ended, and it never expired.

**Cause.** A restore lost its decision, and damage destroyed the store's copy. The reupload had a later version of the hold index,
which lacked the action, so the gate never evaluated the older record.

**Fix.** The end of a hold, and each late report, gives every held record an index entry.

**Test.** `held_action_ends_although_a_repair_has_kept_only_the_removal_of_its_index_entry`.

**Cost.** One more scan of the action records at those times.
