# A malformed record that declared over 16 MiB of values was read without an error

- **Found by:** one random run of `damaged_record_is_rejected_or_consistent`.
- **How it showed:** A record of ten writes yielded none, and no error.
- **Cause:** The reader of [oversized records](forbidden-deletes-break-sync.md) skipped the checks that the columns agree.
- **Fix:** Both readers use `Batch::visit_entries`, which has those checks.
- **Test:** `record_above_the_batch_limit_is_rejected_if_its_columns_disagree` failed before the fix.
- **Cost:** None.
