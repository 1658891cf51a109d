# A restore brought back a value that a later action of its caller had overwritten

**Found by** the simulator, once its checker required that supersession: seed 1498580, and 200322 with
`--kinds device-damage restore-cycle`. It was not shown on the real programs.

**Symptom.** Two held actions of one caller wrote one key, and committed. A cloud restore lost both commits before any store had
downloaded their writes. After the hold the key had both values.

**Cause.** The authority applied the reported writes with the bases of their submissions, which lack the predecessors' versions, and
in the order of their request ids.

**Fix.** It applies them in the order of their decisions, and extends their bases as a commit does. The submitter has not seen
the deletion of its list of predecessors either, so its reupload brings that back.

**Test.** `reapplied_write_supersedes_that_of_its_callers_earlier_action` failed before the fix.

**Cost.** Each round that applies reported writes reads the records of all that are due.
