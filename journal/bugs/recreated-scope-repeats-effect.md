# A retry ran again after its scope was deleted and created again

**Found by:** a model tester in the role of a user.

**Symptom:** A device effect and a webhook each ran and were charged twice.

**Cause:** A request id was looked up only through the scopes that still exist, since its stored form needs the scope's id
and key.

**Fix:** Each submitter has an index from the hash of a request id to its stored form: a device in local documents, the
authority in private items. No other member receives it, and no key is kept. An entry is written at the submission, and at
the scope's deletion for records that have none.

**Siblings:** Groups, signed-in members, summaries, restored stores, `deleted-scope-repeats-webhook-id` and
`retry-fails-after-dependency-scope-deletion`. Still open: an id that was a summary before 0.5.0, and a private scope that is
created and deleted between a store's backup and its restore.

**Test:** `request_id_stays_taken_after_the_deletion_of_its_scope` and
`restored_store_learns_its_request_ids_from_the_records_of_a_deleted_scope`.

**Cost:** About 100 bytes for each action of a named scope, which never expire.
