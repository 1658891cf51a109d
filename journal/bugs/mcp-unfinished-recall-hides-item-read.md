# After the first page of a recall, an MCP action overwrote an unseen write

**Found by** a model tester of the fixes.

**Symptom.** The other write was gone, unflagged.

**Cause.** The unfinished read counted as covering the key, so the model's last sight of it was not attached.

**Fix.** Only a finished read counts.

**Test.** `an_unfinished_recall_does_not_replace_the_models_last_sight_of_a_key` failed before the fix.
