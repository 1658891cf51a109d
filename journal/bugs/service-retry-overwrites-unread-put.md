# The service's retry of a held action overwrote a later put

**Found by** a model tester of the gate.

**Symptom.** The device's put was gone after the commit.

**Cause.** Each retry computed the basis again.

**Fix.** `Action::prepare_with` reuses the bases of the stored hold. If a restore has lost that content, the retry keeps every version of another writer.

**Siblings.** Groups, signed-in members, and a device whose entry is lost.

**Test.** `a_retry_of_the_service_keeps_the_basis_of_its_first_submission`.
