# Importing a store's own export added a version to each conflict

**Found by** a model tester of known issues.

**Symptom.** `aisle, window` became `aisle, window, window`.

**Cause.** A line superseded only the importing device's versions.

**Fix.** A line of a conflict also supersedes the versions that have its value.

**Test.** `an_import_repeats_no_version_of_a_conflict_and_replaces_it_only_on_request` failed before the fix.
