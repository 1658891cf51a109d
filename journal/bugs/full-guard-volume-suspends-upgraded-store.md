# A full guard volume suspended the actions of an upgraded store

- **Found by:** a model tester of the fixes. [An earlier fix](restore-misses-fd4c218-holder.md) had caused it.
- **Symptom:** the store ran no action, although its guard could be overwritten.
- **Cause:** it had to create the holder index.
- **Fix:** that failure is ignored if the index would list only the store's own holder.
- **Test:** `upgraded_store_keeps_its_share_if_the_holder_index_cannot_be_created` failed without the fix.
- **Cost:** the holder is not indexed until an open succeeds in that.
