# Backups failed on a store that limits the writes of a key

- **Found by:** a model reviewer of the assumptions about object stores.
- **Symptom:** Status 429 at the settings.
- **Cause:** The client's retries ended after about 0.5 s.
- **Fix:** Every write repeats a throttled request for 30 s.
- **Siblings:** A stream's length.
- **Test:** `a_throttled_write_is_repeated_and_a_full_bucket_is_reported_as_full`.
