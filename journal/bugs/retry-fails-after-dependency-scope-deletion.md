# A dependent's retry failed once its dependency's scope was deleted

**Found by:** a model tester of the gate.

**Symptom:** The identical retry of a committed action was "other content".

**Cause:** The content has the stored form of `depends_on`, which could no longer be computed.

**Fix:** `find_stored_id` takes it from the index of `recreated-scope-repeats-effect`.

**Siblings:** The service and signed-in members.

**Test:** `request_id_stays_taken_after_the_deletion_of_its_scope`.
