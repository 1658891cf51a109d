# A dismissal covered every later restore of the same standby

- **Found by:** a model tester of backups.
- **How it showed:** A standby's restore failed, and the cluster continued by `move-archive`. After the standby's next restore, both
  clusters sent the webhook of one action.
- **Cause:** A marker's id was the standby's cluster id, and a repeated restore wrote no marker.
- **Fix:** Each start of an unfinished restore writes a marker with a random id.
- **Test:** `dismissal_does_not_cover_a_later_restore_of_the_same_standby` failed with the previous program. The tester's script passes.
- **Cost:** The replaced cluster stores one map record for each attempt that it sees.
