# An action stayed held after a part of its lost decision returned

**Found by** the simulator, in seeds 326529 and 327055 with `--kinds device-damage restore-cycle`.

**Symptom.** A connected device's action stayed held after the restore hold, although the device had its content.

**Cause.** A damaged store brought back the gate's other writes for a lost decision, and not the record. In one seed the index entry of
an unclaimed commit returned, which waits for the submitter. In both, the deletion of the content returned, and the open session had
already sent the action.

**Fix.** The end of a hold and a late report evaluate each held action that waits for its submitter. A session sends an action once more if
the gate lacks its content.

**Test.** `connected_submitter_gets_a_decision_although_only_a_part_of_the_lost_one_returns` failed without the fix.

**Cost.** None.
