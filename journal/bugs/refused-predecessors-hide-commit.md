# A held action conflicted with its caller's commit behind 16 refusals

**Found by** a model tester of the gate, as a lead from the code.

**Symptom.** One caller's held actions wrote one key. The first and the last committed, the 17 between them were refused, and both values stayed.

**Cause.** An action lists only 16 predecessors per key, so that the lists are not quadratic, and a refusal deleted its list.

**Fix.** A refusal retains a list of 8 or more, and a later commit follows those lists. The device deletes them once it holds no
action with writes.

**Test.** `held_action_supersedes_a_commit_before_any_number_of_refusals`. Its first case, with 17 refusals, failed before the fix.

**Cost.** A local document, `retained-predecessors/`, and a later tombstone for each such refusal. A store that is lost meanwhile leaves
the items in the log.
