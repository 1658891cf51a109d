# A search for a date missed its timestamps

**Found by:** a model tester of the clients, as a lead.

**Symptom:** `2027-03-01` did not find `2027-03-01T08:00:00Z`.

**Cause:** `01T08` and `00Z` were single words.

**Fix:** The `T` and the `Z` of an ISO 8601 timestamp separate words, in items and queries. Splitting at every border of letters and digits was rejected, because a digit would then match most ids.

**Siblings:** A time, and a whole timestamp. The index's version is already new in this release.

**Test:** `words_match_in_any_script_and_encoding`.
