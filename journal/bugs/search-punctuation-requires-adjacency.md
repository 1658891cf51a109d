# A comma between query words turned them into a phrase

**Found by:** a model that tried other projects' bug reports.

**Symptom:** `杭州，酒店` and `eggs,milk` found nothing.

**Cause:** A query was split only at whitespace.

**Fix:** Every separator splits it, except punctuation between two digits, so that `19.90` stays one phrase.

**Siblings:** Every interface searches through the store. The index has a new version, so each is built again.

**Test:** A case of `words_match_in_any_script_and_encoding`.
