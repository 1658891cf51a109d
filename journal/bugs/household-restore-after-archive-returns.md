# A household came back outdated after the archive had returned to a location

- **Found by:** a model tester of the operator's tools. It was a lead from the code.
- **How it showed:** The household was deleted at A, restored, written and deleted at B, and restored at A without the
  writes and without a gap.
- **Cause:** A's old archive connects the household to a deletion, and B counted as earlier than A.
- **Fix:** A household restore also compares the cluster's other locations, if one has the household from a later archive.
- **Test:** `household_restore_refuses_a_log_that_continued_while_the_archive_was_elsewhere`.
- **Cost:** A replay of the household at up to 8 locations, and 5 s for each silent one.
- **Limits:** An earlier location that does not open shows nothing.
