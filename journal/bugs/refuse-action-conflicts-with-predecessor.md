# An action with `on_unavailable: refuse` conflicted with its caller's earlier action

**Found by** a model tester of the fixes, as a gap in the fix of `held-actions-of-one-caller-conflict.md`.

**Symptom.** A caller had a held action, and submitted another with `refuse` for the same key while its daemon connected. The key had
both values in 5 of 6 runs.

**Cause.** Such an action fixes its bases before it connects, and is saved afterwards. By then the predecessor was replicated and had no
entry, so it was in neither the bases nor the list for the gate. `action report`, which synchronizes first, had the same error.

**Fix.** Both list the predecessors together with the bases. The save adds the live versions that those have written meanwhile.

**Test.** `write_that_is_prepared_before_a_sync_supersedes_the_predecessor_that_it_commits` failed before the fix, for both.

**Cost.** Fixing the bases takes the actions' lock.
