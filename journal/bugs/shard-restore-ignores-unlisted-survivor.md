# A shard restore discarded the replica of a node that the directory did not list

- **Found by:** a model tester of the operator's tools.
- **How it showed:** From a copy of the cluster directory that predated `add-node`, `restore --stalled-shards` exited 0
  and lost up to 6 of 12 confirmed puts that node 4 had.
- **Cause:** The command took addresses from the directory, and counted a node that it could not ask as having no
  replica.
- **Fix:** It uses the cluster's addresses, and refuses while a node that is up does not answer.
- **Test:** `shard_restore_uses_a_survivor_whose_address_the_directory_lacks` in the `server` tests failed before the
  fix. The script passes.
