# A move to a directory that one node lacked stopped the archive

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `move-archive` stopped the working archive and then failed for that node's shards. Their later writes were
  confirmed without an archive.
- **Cause:** The nodes compared only their lists of backups, which are all empty in a new directory.
- **Fix:** Before a move, or a backup to a location without one, a node writes a probe and every node looks for it.
- **Test:** `archive_does_not_start_in_an_empty_directory_that_one_node_lacks` failed with the previous program. The script
  passes.
- **Cost:** The route `/backups/probe`, and a temporary object beside the location's root.
- **Limits:** A node that is down, runs fd4c218 or takes over 3 s is left out.
