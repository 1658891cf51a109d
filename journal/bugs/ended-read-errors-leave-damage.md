# A household stayed damaged after its read errors had ended

- **Found by:** a model that read [the fix of persistent read errors](unreadable-file-not-repaired.md).
- **How it showed:** In a storage test, a household whose file failed twice with `EIO` stayed damaged once the file was readable.
  If that hits every replica, as an outage of shared storage can, none offers a copy until a node restarts.
- **Cause:** Only a repair or a deletion ended the damage, and the scrub skipped such a household.
- **Fix:** If only read errors have shown the damage, the scrub verifies all of the household's files every 20 s, and ends it when they pass.
- **Test:** `household_is_intact_again_when_its_read_errors_have_ended` failed before the fix.
- **Cost:** Those reads, up to the first error, until the household is repaired.
