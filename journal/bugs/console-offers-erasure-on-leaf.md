# A leaf's console offered to erase what it could not show

**Found by:** a model tester of the console.

**Symptom:** Under the error for a prefix outside the subscription, "Erase all of these" erased the household's items.

**Cause:** The button did not depend on the listing.

**Fix:** It appears only beside a listing that has succeeded.

**Siblings:** "Delete this scope" has the same condition. `erase` on the command line still takes any prefix, because it
shows none.

**Test:** `console_of_a_leaf_offers_no_erasure_of_what_it_cannot_show` fails on 0.4.0.
