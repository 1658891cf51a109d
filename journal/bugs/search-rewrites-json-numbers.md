# Search missed numbers in a JSON value with an escape

**Found by:** a model that tried other projects' bug reports.

**Symptom:** `19.90` and a parcel number of 22 digits were not found.

**Cause:** Such a value was parsed, and its numbers were printed again.

**Fix:** Only its strings are parsed. That also covers JSON Lines, `NaN` and JSON inside a string.

**Siblings:** Every interface searches through the store. The index has a new version, so each is built again.

**Test:** A case of `words_match_in_any_script_and_encoding`.
