# A leaf's request ran twice after an early summary and a restore

**Found by** a model tester of the latest fixes. [A fix](request-ids-exhaust-quota.md) had caused it.

**Cause.** A leaf returns its receipts after a restore without the archive, but no summarized ones. The early pass summarized receipts that were seconds old.

**Fix.** That pass leaves a leaf's receipts. They keep their 80 bytes for 90 days.

**Test.** `tests/known_bugs/scripts/restores/early-summary-frees-leaf-request-ids.py`, which the tester saw fail.
