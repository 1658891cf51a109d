# The gate refused a second store's retry of a lost commit

**Found by** a model developer, as the remainder of [a fix](second-restore-refuses-committed-action.md).

**Symptom.** An action had run, and its retry on a copy of the store ended `refused` as `duplicate`.

**Cause.** The gate refused each request whose id has a lost commit. [Another fix](cancel-refuses-lost-commit-that-guard-lists.md) covers the store
whose guard lists it, and holds that the gate resumes. A request that it decides at once remained.

**Fix.** Every refusal by the gate passes `build_refusal`. If the request id has a lost commit of the same content, that stores a commit with the
outcome `unknown`, the lost charge, and no writes or permit. Other content is still a `duplicate`.

**Failed attempt.** Using this for resumed holds too. A store withholds such an action, so its offline cancellation never reached the record.

**Test.** `retry_on_a_copy_is_not_refused_for_the_lost_commit_that_its_original_has_reported` failed without the fix.
