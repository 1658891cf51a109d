# A rollback of the location across a restore passed verification

- **Found by:** a model tester of backups.
- **How it showed:** The location returned to a snapshot from before a shard restore. The restore exited 0 without the
  writes since.
- **Cause:** Only the newest manifest's session was checked, so the registrations that the nodes wrote again were
  ignored.
- **Fix:** A registration, a generation's witness or a replica's session that is later than the base is a gap.
- **Test:** `a_session_without_its_manifest_and_its_generation_witness_is_a_gap` in the tests of `homestate-backup`
  failed before the fix. The script passes.
