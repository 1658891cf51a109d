# After a store's restore, a cancelled request id took other content

**Found by:** a model tester of the core.

**Symptom:** Other content committed under the id of an offline cancellation.

**Cause:** The guard's entry was looked up with the content hash, so other content found none.

**Fix:** `find_refusal` fails for an entry with the same request id and other content.

**Siblings:** Before the first sync the entry is in the guard, and afterwards in the log.

**Test:** `request_id_of_a_cancellation_that_a_restore_has_lost_takes_no_other_content`.
