# An import kept only the last line of a conflict whose lines were not adjacent

**Found by** a model tester of the clients.

**Symptom.** A sorted export was imported without an error, and each of its conflicts had one value and no flag.

**Cause.** Only adjacent lines were one item. A later line superseded the earlier one as its caller's own write.

**Fix.** A line of a conflict supersedes no version that another such line of the same import has written.

**Siblings.** Lines with `replaces_conflict`, and an existing conflict. Two imports that each have a part of a conflict remain two writes, of which the second
supersedes the first: an export cannot be told from one whose other lines its user has deleted.

**Test.** `an_import_recreates_a_conflict_whose_lines_are_not_adjacent`.

**Cost.** An import holds the version of each such line in memory.
