# Two held actions of one caller that wrote one key left it in conflict

**Found by.** A model tester of the leads.

**Symptom.** Both were submitted offline, and the key then had both values.

**Cause.** The second write's basis was fixed before the gate had assigned the first write's version.

**Fix.** The device uploads the caller's earlier actions in `\0predecessors/`, and the gate adds their live versions to the basis
at the commit. A first attempt did that on the device, which cost a round trip per action and missed actions that wait at the
gate. Its P1 failures were the checker's: it let an action supersede only what its device could have had at the submission. It now
also admits the same store's earlier actions.

**Test.** The last four tests of `write_bases.rs` failed without the fix, and the script passes.
`held_action_supersedes_exactly_the_earlier_actions_in_its_store_that_commit_first` bounds the checker's rule.

**Cost.** One item and its tombstone for each such action. A gate of an earlier release ignores the item and leaves it. If the
later action commits first, the writes still conflict.
