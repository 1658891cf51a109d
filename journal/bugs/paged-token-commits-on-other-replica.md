# A paged list's token committed on a replica that lacked a write between its pages

**Found by** a model tester of the clients.

**Symptom.** An offline device's second page showed an unsynced write. The cloud service committed an action with that list's token.

**Cause.** Only the change feeds looked at the point of the last page.

**Fix.** A replica that does not cover that point makes the read stale, and refuses the token as `replaces`.

**Test.** `token_of_a_list_is_stale_on_a_replica_that_lacks_a_write_between_its_pages` failed before the fix.

**Cost.** None.
