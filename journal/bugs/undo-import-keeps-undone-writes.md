# The documented undo left each undone write as a conflict

**Found by** a model tester of the operator's tools. It is a regression from the fix of [K121](put-command-overwrites-unread-write.md).

**Symptom.** A command had listed the keys before the bad writes. The import of `household export --at` then put each in conflict.

**Cause.** `replaces_conflict` superseded every version only in a conflict. Otherwise the line had the basis of a put.

**Fix.** Such a line is an explicit overwrite of every version.

**Siblings.** Deletes, named callers and handles. A client that gets 409 for another writer's only version still needs `overwrite`.

**Test.** `an_imported_line_with_replaces_conflict_supersedes_the_versions_that_no_command_has_shown`.
