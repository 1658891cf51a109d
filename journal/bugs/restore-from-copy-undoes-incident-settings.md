# A restore from a copy undid `pause-outbox` and `revoke-escrow`

- **Found by:** a model tester of the operator's tools.
- **How it showed:** No household had changed since the copy. The restore exited 0 without a gap, although the readable archive
  had both settings.
- **Cause:** Only the shards were compared.
- **Fix:** It is a gap if the cluster that stored the copy's settings has stored other ones later.
- **Test:** `copy_and_second_location_are_outdated_by_a_fleet_wide_setting` failed with the previous program. The script passes.
- **Cost:** Four more requests at each location.
