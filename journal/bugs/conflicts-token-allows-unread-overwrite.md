# The token of `conflicts` let an action overwrite any key

**Found by** a model tester of the clients.

**Symptom.** An action that declared an empty `conflicts` page superseded another device's version.

**Cause.** The 409 check took the token for a read of every key. The basis did not, and fell back to an overwrite.

**Fix.** The refusal comes from the computation of the basis ([the design](../write-basis.md)).

**Siblings.** The cloud uses the same function. The token of a single page of `list_conflicts`, or of a leaf's, now resolves nothing.

**Test.** `the_token_of_conflicts_and_the_last_page_of_a_list_are_no_read_of_other_keys`, `token_of_one_page_of_conflicts_resolves_none_of_another`.
