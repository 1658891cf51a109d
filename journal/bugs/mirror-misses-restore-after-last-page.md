# A mirror got no `reset` for a store restore after the last page of its list

**Found by.** The model that fixed [paged-changes-miss-store-restore](paged-changes-miss-store-restore.md), as a remainder.

**Symptom.** The last page of a list showed an unsynchronized value. The store was restored, and `changes` from the list's token
had no `reset`, so the mirror kept that value.

**Cause.** The token had only the point of the first page.

**Fix.** If the prefix changed during the list, the token also has the point of the last page, and a feed whose replica does not
cover it is reset. Invalidating such a token would keep a mirror of a busy prefix listing for ever.

**Test.** `store_restore_after_the_last_page_resets_a_mirror`, on real processes, failed without the fix.

**Cost.** Such a token is longer, and fd4c218 rejects it as damaged. An action would have been refused for it as stale. During a
rolling upgrade, `changes` and `replaces` with it get 400 from an old node.
