# A list that continues on a lagging replica misses a write, and its token is current

- **Found by** a model tester of the clients.
- **Symptom.** The first page came from the cloud and the second from a device that lacked an item. The gate committed an action with the list's token.
- **Cause.** The token has the knowledge of the first page, and nothing compared that with the replica of a later page.
- **Fix.** A page cursor has the read point of its page. If the next replica does not cover it, the token is stale everywhere.
- **Test.** `token_of_a_list_that_continued_on_a_lagging_replica_is_stale` failed before the fix. The tester's script was not kept, and was not rerun.
- **Cost.** A cursor has a second read point if a write arrived between pages. Earlier cursors still parse.
