# A read by fd4c218 made an upgraded store count as damaged

- **Found by:** a model tester of the clients.
- **How it showed:** An MCP server of fd4c218 kept running through an upgrade. After its next `recall`, a new command rebuilt the intact store.
- **Cause:** A process of this release had left its WAL. fd4c218 checkpointed and deleted it without updating `store.lock`. The record's digest
  recognizes only the checkpoint of a client that does not seal pages.
- **Fix:** `store.commit` also lists a hash of each page of the WAL. A missing WAL is no damage if the database has all those pages.
  The commit count alone was rejected as evidence, because an interrupted checkpoint has it too.
- **Test:** `a_checkpoint_of_the_previous_release_is_no_damage_unless_it_lacks_a_page`, seen failing. The tester's script passes.
- **Cost:** A hash for each page written, and for each commit an unsynced write of about 11 bytes for each page in the WAL. No format version changed.
- **Limit:** If a power loss has removed the list and fd4c218 opens the store first, it is still rebuilt. Nothing is lost.
