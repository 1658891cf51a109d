# A damaged 0.1.0 value stayed if fd4c218 had migrated its store

- **Found by:** a model that fixed the device store.
- **Symptom:** the changed value was served after every sync.
- **Cause:** only this release's migration started the [comparison with the cloud](migration-keeps-damaged-value.md).
- **Fix:** a store is compared unless its document says that no comparison is due. Only a new store starts with that document.
- **Tests:** `a_store_without_the_document_is_compared_once`, and `sync_rebuilds_a_migrated_store_only_if_it_differs_from_the_cloud`, whose store now lacks the document too.
- **Cost:** after the upgrade, the cloud reads each household once for each of its devices.
