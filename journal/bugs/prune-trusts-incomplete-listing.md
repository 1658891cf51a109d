# A prune deleted the data of a kept backup

- **Found by:** a model tester of deployment faults.
- **How it showed:** One `ESTALE` during `backup --keep 3` left a listed backup without its data.
- **Cause:** object_store's directory listing omits every entry whose `stat` fails.
- **Fix:** Every listing of a directory is compared with `read_dir`, and an omitted name is opened or fails the listing.
  A prune reads each manifest that a kept summary names, and deletes nothing of the shard if one is missing or damaged.
- **Test:** `a_prune_keeps_the_objects_of_a_kept_manifest_that_it_cannot_read` in the tests of `homestate-backup` failed
  before the fix. The script passes.
- **Cost:** One more `read_dir` for each listing.
