# A shard restore used the location from before `move-archive`

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The only survivor had been down during the move. `restore --stalled-shards` exited 0, lost an
  archived put, repeated a webhook and archived to the former location.
- **Cause:** The location came from the survivor's cluster map, and the stop mark there only downgraded the restore to a
  snapshot.
- **Fix:** A shard restore first compares the setting with the location. It adopts a later archive that this cluster
  runs there. If its own archive is marked as stopped it refuses without `--location`, and with one it never continues
  that archive.
- **Test:** `shard_restore_continues_at_the_location_whose_move_the_survivor_missed` in the `server` tests failed before
  the fix. The script passes.
- **Cost:** A move that could not mark the former location is not detected once that location is back.
