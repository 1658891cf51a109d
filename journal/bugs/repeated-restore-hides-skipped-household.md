# A repeated `restore --allow-gaps` listed no gap and no skipped household

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After an interrupted run, the next exited 0 with empty lists, and the household was missing.
- **Cause:** The report existed only in a step's reply, and a finished shard is passed over.
- **Fix:** Each step stores its losses under `restore-losses/` at the location before its shard serves. The command adds them
  to its output, prints them to standard error, and only then deletes them. That covers restores of a cluster, of shards and
  of a household.
- **Test:** `repeated_restore_lists_what_the_interrupted_one_skipped`.
- **Cost:** One listing for each restore, and a new kind of object that fd4c218 ignores.
- **Limits:** A shard restore from a replica alone has no location to store its one gap in.
