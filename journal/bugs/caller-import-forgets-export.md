# A caller's import conflicted with what it had just exported

**Found by** a model tester of clients, as a regression of [an earlier fix](second-put-overwrites-unseen-write.md).

**Symptom.** A client with `Homestate-Caller` exported 20,000 items and imported them edited. The last 3,615 became conflicts.

**Cause.** Each write was recorded as a read of its key. At the capacity, those entries evicted the export's listing.

**Fix.** A write under a remembered listing adds no entry. The listing already keeps the next write from superseding an unseen version.

**Test.** `writes_under_a_listing_do_not_evict_it` failed without the fix.

**Cost.** None.
