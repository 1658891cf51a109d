# The new command could not restore nodes of fd4c218 from a renamed location

- **Found by:** a model tester of backups. The command of fd4c218 did not have it.
- **How it showed:** `cluster restore` failed with "unknown field `known_archive`".
- **Cause:** The command sent the directory's record of the archive, and those nodes refuse unknown fields.
- **Fix:** After that refusal it repeats the request without the record, and says that the node cannot compare the locations.
- **Test:** `archive_record_is_omitted_only_for_a_node_that_refuses_the_field`.
- **Limits:** A node of fd4c218 detects no outdated copy.
