# Search unescaped plain text that started like JSON

**Found by:** a model tester of the fix of `search-rewrites-json-numbers.md`, which caused it.

**Symptom:** A note that began with `[todo]` and quoted a Windows path was not found by the path's words.

**Cause:** Only the first character was looked at.

**Fix:** A value is decoded only if everything between its strings is JSON.

**Siblings:** Strings inside JSON take the same check.

**Test:** A case of `words_match_in_any_script_and_encoding`.
