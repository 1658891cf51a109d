# An interrupted drill could not be repeated

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Status 500 once the archive had advanced.
- **Cause:** Restored households were compared with the advancing archive.
- **Fix:** A drill keeps the shards that it has restored.
- **Siblings:** A finished drill.
- **Test:** `drill_can_be_repeated_while_the_archive_advances`.
