# `scope delete` on a stale device reported success and deleted nothing

**Found by** a model tester of sync and scopes.

**Symptom.** The recreated scope kept its values.

**Cause.** The device sent the id of the earlier scope, for which the authority answered `Erased`.

**Fix.** The request has the name and an id. Without a receipt of that id it fails if another scope has the name.

**Siblings.** The service's request is the same. `erase` in such a scope already fails, because the scope has no audience.

**Test.** `stale_device_does_not_report_the_deletion_of_a_recreated_scope`.
