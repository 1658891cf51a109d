# `backup --keep` could not free a full bucket

- **Found by:** a model reviewer of the assumptions about object stores.
- **Symptom:** Nothing was deleted, and service writes got 503.
- **Cause:** Only a directory reported that it was full.
- **Fix:** `StoreFailure` classifies the errors of S3 once. Status 507 and the quota codes count as full.
- **Siblings:** Scheduled backups.
- **Test:** `a_throttled_write_is_repeated_and_a_full_bucket_is_reported_as_full`.
