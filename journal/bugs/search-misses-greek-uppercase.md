# Greek words did not match between uppercase and lowercase

**Found by:** a model that tried other projects' bug reports.

**Symptom:** `ΑΘΗΝΑ` did not find `Αθήνα`.

**Cause:** Uppercase Greek has no accents, and FTS5 removes only Latin ones.

**Fix:** A Greek letter is reduced to the base of its Unicode decomposition.

**Siblings:** Every interface searches through the store. The index has a new version, so each is built again.

**Test:** A case of `words_match_in_any_script_and_encoding`.
