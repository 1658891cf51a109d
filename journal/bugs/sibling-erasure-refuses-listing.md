# An erasure refused actions that had listed a disjoint prefix

**Found by** a model tester of sync and scopes.

**Symptom.** `erase rule/food/allergy` refused and contested the readers of `rule/travel/`.

**Cause.** The record had a short hash only of the first segment.

**Fix.** A trailer has two bytes of hash for each `/`. Records without it keep their rule, and 0.4.0 ignores it. A listing that
differs only after its last `/` still counts as affected: more would reveal the prefix piece by piece.

**Siblings.** The gate, local actions and watches share `may_affect`.

**Test.** `record_with_branches_spares_the_listing_of_a_sibling_and_one_without_does_not`.
