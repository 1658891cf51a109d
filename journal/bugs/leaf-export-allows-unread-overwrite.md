# A leaf's export counted as a read of the keys that it omitted

**Found by** a model tester of sync.

**Symptom.** After a new subscription, a put superseded a version that nobody had shown.

**Cause.** The export's token covered the whole scope.

**Fix.** It returns one token for each prefix that the leaf holds.

**Siblings.** A leaf's `conflicts` token. The last page of a list counted for the whole prefix, and now does so only after all others.

**Test.** `export_and_conflicts_of_a_leaf_are_no_read_of_the_keys_that_it_lacks`.
