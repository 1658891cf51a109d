# Two actions got the same `webhook-id`

**Found by:** a model tester of the clients.

**Symptom:** After a scope's deletion its request id could be used again, with the same `webhook-id`.

**Cause:** As in `recreated-scope-repeats-effect`.

**Fix:** The second submission is an error.

**Test:** `request_id_stays_taken_after_the_deletion_of_its_scope`.
