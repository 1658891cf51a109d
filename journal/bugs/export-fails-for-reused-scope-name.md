# An export failed once a scope's name was used again

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Status 500.
- **Cause:** It collected every scope record, and ignored deletions.
- **Fix:** The record of a deletion removes the scope.
- **Siblings:** The list of omitted scopes.
- **Test:** `export_omits_a_deleted_scope_whose_name_is_in_use_again`.
