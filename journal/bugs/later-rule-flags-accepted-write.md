# A policy or removal after a restore flagged a write that the lost log had accepted

**Found by** the simulator's kind `policy`, in about 10% of the seeds of its first version with `restore-cycle`.

**Symptom.** The write stayed beside a delete or the value that it had replaced. It took one of these:

- A second restore followed the operator's change, so the rule looked like one that an earlier restore had lost.
- A store reported that rule after the write had returned.
- A peer that had the write without its position synchronized first, also after one restore.

**Cause.** The authority knew that a write had had a position only from the report that it was applying, and not in which log.

**Fix.** The log keeps what each report states about positions, in which log each rule was set, and which markers a rule caused while a
report was missing. These items replicate, so they outlast further restores. Each reupload ends by retiring the markers that a later log
added to an item whose other versions one report covers, unless that store had missed an earlier rule for the item. A new policy outside
a hold makes all markers final, because the log then drops the policy that may have caused them.

**Test.** `lost_policy::later_rules`. Five tests failed without the fix, and two show that justified flags stay. The simulator now
checks accepted writes in every seed of the kind `policy`.

**Cost.** Three kinds of small system items: one item for each distinct report stays for good. A reupload scans the log once more if
such markers are recorded. A flag that a peer's upload causes is visible until the report that shows the position.

**Not built.** Comparing the policy with the uploader's last restore covers only the first case.
