# Search did not match prefixes of words with a virama

**Found by:** a model that tried other projects' bug reports.

**Symptom:** `डॉक्टर` did not find `डॉक्टरों`.

**Cause:** The query counted only the letters after the last mark, although the index keeps marks inside a token.

**Fix:** One function says what belongs to a word, for both.

**Siblings:** Every interface searches through the store. The index has a new version, so each is built again.

**Test:** A case of `words_match_in_any_script_and_encoding`.
