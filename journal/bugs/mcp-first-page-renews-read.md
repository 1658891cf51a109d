# The first page of a repeated MCP `recall` renewed the whole read

**Found by** a model tester of clients (`clients/mcp-first-page-renews-read`).

**Symptom.** A rule on page 2 changed. The model recalled only page 1 again, and its booking committed against the new rule.

**Cause.** The start of a recall declared a fresh token in place of the stale one.

**Fix.** The start of a recall declares its token only if its key or prefix has none. The last page replaces it. Three more cases
of the kind came from reading the code: the remaining pages of an earlier recall could show old values after a newer one had
finished, a recall that was cancelled while it ran renewed the read, and `remember` overwrote a key whose parts were unfinished.

**Tests.** The three in `end_to_end/mcp/renewal.rs` and `recall_that_is_cancelled_while_it_runs_renews_nothing` failed before the fix.

**Cost.** Repeating a recall invalidates the earlier one's `next_page`.
