# A late MCP page replaced the token of the model's own write

**Found by** a model tester of clients, as a regression of `mcp-undelivered-recall-renews-read`.

**Symptom.** A `remember` arrived while a `recall`'s response was being written. The next `remember` conflicted with it, with no
other writer. A write between two pages of one `recall` had the same result, and made the next action stale.

**Cause.** A page was recorded after the write, with tokens from before it.

**Fix.** The session keeps its writes while a read is in progress. After it records a page, it absorbs again those that the page covers.

**Tests.** `a_recall_that_is_delivered_after_an_own_write_keeps_that_write` and
`a_page_that_was_fetched_before_an_own_write_keeps_that_write` failed before the fix.

**Cost.** A key and a version in memory for each write during an unfinished read.
