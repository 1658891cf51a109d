# A leaf's report hid its own write that another store had

**Found by** simulator seeds 4500000107 and 4500000166, with the kinds of [gaps with overrides](../open-bugs/gaps-with-overrides.md).

**Symptom.** A leaf wrote a key, unsubscribed from it, and wrote another. After a gap and an override, a full replica that showed the first write
lost it.

**Cause.** The leaf's report raised its actor's sequence past the dropped write, so the late report's original counted as a duplicate.

**Fix.** At an unsubscription the leaf records the versions of its own live writes that it drops. The merge lists those that it passes as
skipped, as a damaged store's report does, so any other store returns them as copies.

**Siblings.** Another leaf as the holder, and a write that was unsent at the unsubscription.

**Remains.** The gate's write for an action that commits after the unsubscription is not recorded, nor is an unsubscription under 0.4.0.

**Test.** `later_write_of_a_leaf_does_not_hide_one_that_it_has_dropped_with_its_subscription`.

**Cost.** An unsubscription scans the index once more, and the leaf keeps about 12 bytes for each own write that it drops.
