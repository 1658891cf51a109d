# The marker of an erased put survived a restore

**Found by** a model tester of repairs.

**Symptom.** A put that had followed the second erasure of its prefix was in conflict with a delete.

**Cause.** The restored log flagged a returning put again, for the first erasure. The second erasure's extent lists that put, but not the new marker.

**Fix.** When a reported erasure removes a put, the log's own markers for it go too (`erased_markers.rs`). They stay if a put remains that the
reporter has not seen, or if one has taken the place of a reported marker.

**Siblings.** A full replica's report had the same bug.

**Failed attempt.** The first version never saw the put, because an earlier pass of the leaf merge had retired it.

**Test.** `reported_erasure_removes_the_marker_that_the_restored_log_gave_an_erased_put`.
