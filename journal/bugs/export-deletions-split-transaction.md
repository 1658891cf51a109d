# The deletions of an export listed half of a transaction

- **Found by:** a model that checked every read that is built in parts.
- **How it showed:** `household export --with-deletions` beside a writer listed the last keys of four transactions without their first.
- **Cause:** `list_later_keys` read each page of 1,024 keys from another snapshot.
- **Fix:** It reads all pages from one.
- **Test:** `deletions_of_an_export_include_each_concurrent_transaction_whole` failed before the fix.
- **Cost:** The household's other requests wait for that one scan.
