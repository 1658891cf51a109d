# A retry ran its effect again after a restore had lost its scope

**Found by** a model tester of leaves' reports.

**Symptom.** Only a leaf knew the scope. After the restore the application created the name again, and a retry ran a second time.

**Cause.** The index of request ids was consulted only for a scope with a record of its deletion.

**Fix.** It also counts for a scope that has no record. The retry is an error, as after a deletion.

**Cost.** A device looks up one more local document for each submission. That was not timed.

**Siblings.** [The leaf's puts in the lost scope](lost-scope-hides-leaf-puts.md).

**Test.** `request_id_stays_taken_after_a_restore_has_lost_its_scope`.
