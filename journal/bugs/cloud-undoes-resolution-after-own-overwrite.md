# The cloud undid a resolution if the owner's overwrite preceded the forbidden one

**Found by** a model tester of the fixes.

**Symptom.** The value that both had replaced returned beside the owner's offline resolution.

**Cause.** [An earlier fix](resolved-peer-conflict-returns.md) collected superseded versions during the scan of a batch, before that batch's markers existed.

**Fix.** One function compares the batch with the origins after the markers are recorded, so the order does not matter.

**Siblings.** A restore loses the origins, and a report's writes resolve nothing. The tester saw replaced values return as conflicts there, which was not minimized or fixed.

**Test.** `a_resolution_stays_if_the_owners_overwrite_precedes_the_forbidden_one`.

**Cost.** A copy and a second scan of each batch while the household has recorded origins. It was not timed.
