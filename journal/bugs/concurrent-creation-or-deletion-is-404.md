# A creation or deletion beside a deletion returned 404

**Found by** a model tester, who saw three of about 37,000 creations under faults return 404.

**Cause.** Those three were not traced; [a stale map](stale-map-reports-not-found.md) gives that answer. The code had two more causes. Another request with the same external id could adopt a creation's id, and that household could be deleted before the first request went on. And a deletion failed if another one applied just before its read.

**Fix.** The creation returns the household, which existed during the request. The deletion succeeds, as a repeated one does.

**Test.** `creation_whose_household_another_request_creates_and_deletes_is_not_404` failed without the fix, at a deletion. No run has shown the creation's 404.
