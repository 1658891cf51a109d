# The cursor of `action/approvals` showed a request id of an excluded scope

**Found by:** a model tester of the clients.

**Symptom:** A token whose `scopes` excluded a scope got one of its request ids as `next_page`.

**Cause:** The cursor was taken before the page was filtered by the token's scopes.

**Fix:** A page ends with its last readable approval. If it has none, the node reads the next.

**Test:** `test_cursor_of_approvals_names_no_action_of_an_excluded_scope` in `tests/http`.
