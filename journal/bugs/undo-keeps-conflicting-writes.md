# The documented undo kept the unwanted value of a conflict

**Found by** a model tester of backups.

**Symptom.** After `household export --at` and `import`, another device's later value stayed in conflict with the earlier one.

**Cause.** An import writes without a token, which does not resolve a conflict.

**Fix.** `household export` marks its lines with `"replaces_conflict": true`, and such a line supersedes every version. Other
lines do not, because a plain import would then discard conflicts unseen.

**Test.** `an_import_repeats_no_version_of_a_conflict_and_replaces_it_only_on_request` covers the import, and the tester's
script passes.
