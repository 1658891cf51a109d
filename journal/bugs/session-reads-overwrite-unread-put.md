# `session_reads` disabled the 409 on a cloud node

**Found by** a model tester of the gate.

**Symptom.** A stale token let the action supersede an unread put.

**Cause.** The check counted the tokens, and the basis never got them.

**Fix.** They are in `BasisOptions`, from which both follow.

**Siblings.** A daemon's request without `session`, and groups.

**Test.** `a_session_read_selects_what_the_service_supersedes`.
