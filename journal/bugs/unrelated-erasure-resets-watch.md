# Any erasure reset every change feed

**Found by** a model tester of plain use.

**Symptom.** A watch of `rule/` ended with `ResetError` after `erase health/`.

**Cause.** An erasure raised the household's one horizon of retirements.

**Fix.** `has_all_changes` compares the feed's prefix with the erasures' records, as the check of a listing does.

**Siblings.** Devices and the cloud share it. A search index is still rebuilt after any erasure, and the record causes `household.changed`.

A device of 0.4.0 still resets all feeds: the erasure adds a version of the retirements' key that only those count.

**Test.** `only_the_feeds_of_an_erased_prefix_or_a_recreated_scope_are_reset`.
