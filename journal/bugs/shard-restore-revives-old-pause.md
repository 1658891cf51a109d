# A shard restore brought back a pause that fd4c218 had set

- **Found by:** a model review of the code.
- **How it showed:** The outbox was paused under fd4c218. After the upgrade, the survivor missed `resume-outbox`, and the restore
  paused every webhook again.
- **Cause:** That pause has no command version.
- **Fix:** A recreated map records the survivor's version. Stored settings of a later version replace its own.
- **Test:** `recreation_loses_only_the_versions_after_that_of_the_survivor` covers the comparison. The Rust tests have no fd4c218
  program; a script with it failed before the fix and passed after.
- **Cost:** The map record `surviving_version`.
