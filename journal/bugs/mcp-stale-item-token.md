# MCP `remember` conflicted with a delete that the model had seen

**Found by** a model tester of clients.

**Symptom.** A false conflict, which refused the next action.

**Cause.** A prefix recall left the older tokens of the keys that it did not show.

**Fix.** A finished prefix recall drops those tokens, and replaces the key reads and narrower prefix reads under it.

**Test.** `a_prefix_recall_replaces_the_reads_under_it` failed before the fix.
