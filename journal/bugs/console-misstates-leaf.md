# A leaf's console made statements about the whole household

**Found by:** a model tester of the console.

**Symptom:** It said that nothing was held or in conflict, and Memory showed only an error.

**Cause:** The page assumed a full replica.

**Fix:** It names what the leaf stores, limits its statements to that, and lists within a subscribed prefix.

**Siblings:** Actions, conflicts, the history, listings and searches.

**Test:** `console_of_a_leaf_says_what_it_stores_and_shows_its_items`.
