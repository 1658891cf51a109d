# A replica showed one version of an imported conflict without a flag

**Found by:** a model tester of the clients.

**Symptom:** After an interrupted upload the cloud had only the first version, and a gated action on it committed.

**Cause:** Each line of an import was a transaction.

**Fix:** The lines of one item are one transaction. Above 8 MiB they are split, and the first part then has several
versions, so it is a conflict too.

**Test:** `the_versions_of_an_imported_conflict_replicate_together`.
