# `--with-deletions` omitted a key that was erased and written again

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The later write survived the import.
- **Cause:** `find_later_keys` ignored later erasures.
- **Fix:** It applies them, as the items do.
- **Siblings:** Scopes use the same code.
- **Test:** `export_applies_the_erasures_of_later_locations_or_fails`.
