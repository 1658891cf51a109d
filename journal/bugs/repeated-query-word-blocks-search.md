# A query that repeated a word blocked every search for minutes

- **Found by:** a model tester of the service interfaces.
- **Symptom:** A query with one word 150 times did not end on a value that has it 300,000 times.
- **Cause:** Each occurrence became a phrase, and FTS5's `bm25` visits every phrase for each match of each phrase.
- **Fix:** A query has each phrase once, whatever its case.
- **Siblings:** Spellings that differ only in their diacritics still count separately.
- **Test:** `repeated_word_is_one_phrase`.
- **Cost:** Repeating a word no longer raises its weight.
