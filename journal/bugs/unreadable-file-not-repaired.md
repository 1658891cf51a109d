# A bad sector made a household unavailable beside two intact replicas

- **Found by:** a model tester of the cloud node.
- **How it showed:** Every read of one file on the leader failed with `EIO`. `get` answered 500 for as long as it was
  watched, and the cluster was healthy.
- **Cause:** Only missing bytes and wrong checksums counted as damage.
- **Fix:** After `EIO`, `EBADMSG` or `EUCLEAN` on a household file, the node reads that file again without the page
  cache. If that fails too, the household is damaged and is repaired.
- **Test:** `read_error_is_damage_only_if_it_persists` in the storage tests failed before the fix.
- **Cost:** One more read of the file after each such error.
