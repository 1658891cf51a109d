# A lost commit that fd4c218 had guarded stayed charged

**Found by:** the model that fixed [failed-lost-commit-stays-charged](failed-lost-commit-stays-charged.md), as a remainder.

**Symptom:** A restore lost an escrow commit of fd4c218. After the upgrade a `failed` report freed no money.

**Cause:** That guard has the holder's total, and no amounts.

**Fix:** If only one lost commit lacks its amount, it gets the part of the total that nothing else explains. Several such commits
[cannot be told apart](../limits/what-earlier-releases-did-not-record.md).

**Test:** `only_lost_commit_without_an_amount_has_the_rest_of_the_counter` failed without the fix.

**Cost:** The first sync after a restore reads the action records again.
