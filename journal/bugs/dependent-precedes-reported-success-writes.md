# A dependent preceded the `writes_on_success` of an action without an executor

**Found by** a model tester of the fixes of the gate.

**Symptom.** The dependent committed at once. The later report of its dependency then conflicted with its write.

**Cause.** An action without an executor counted as complete at its commit.

**Fix.** `check_dependencies`, which the gate and a device both call, waits while the dependency has unapplied `writes_on_success`.

**Siblings.** A group's later effect does not wait for such a report: the writes of a group supersede each other in either order.

**Test.** `dependent_waits_for_the_report_of_a_dependency_with_success_writes_and_no_executor` failed without the fix.

**Cost.** If the program never reports that dependency, the dependent expires.
