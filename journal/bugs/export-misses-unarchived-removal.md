# An export missed a removal from while the archive was stopped

- **Found by:** a model tester of the fixes.
- **How it showed:** After an override, a device that had not reported was removed while the archive was stopped. An export
  of a time before the restore exited 0 without that device's lost write.
- **Cause:** The export compared a removal with the restore state that precedes it in the log. A backup has only live writes,
  so it lacks that state. So does a segment that follows a compaction.
- **Fix:** A removal in the compacted part is compared with the last state of the preceding session, or of the restore's own
  backup. A report in a compacted segment no longer counts, as one in a later backup does not.
- **Test:** `export_finds_an_unreported_removal_from_while_the_archive_was_stopped` failed with the previous program. The script passes.
- **Cost:** One more read of the restored household. If a device both reports and is removed while the archive is stopped, the
  export is refused.
