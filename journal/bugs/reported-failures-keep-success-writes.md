# 64 reported failures made a caller's later `writes_on_success` conflict

**Found by** a model tester of the fixes of the gate.

**Symptom.** After 70 actions were reported as `failed`, the success writes of two successive actions to one key were in conflict.

**Cause.** A submission found its predecessors among the household's first 64 stored `writes_on_success`. Those of a reported failure stay, because a
concurrent `succeeded` may overturn it, and so do those of unreported actions.

**Fix.** An index by submitter and by one byte of the key's hash lists the actions without a known outcome, newest first (`success_writes/index.rs`).

**Siblings.** Devices and the service use it alike. Unreported actions no longer fill the window, except 64 later ones in the same of 256 buckets.
An erasure removes the entries of its keys, and a leaf receives its own.

**Test.** `successive_success_writes_do_not_conflict_beside_many_failed_or_unreported_actions` failed without the fix.

**Cost.** One small system item for each key, at most 256, is written with the commit and deleted with the outcome. An action that was pending at the upgrade
has no entry. The writes of a reported failure are still kept.
