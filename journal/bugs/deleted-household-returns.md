# A retried creation undid a confirmed deletion

**Found by** a model tester of the operator's commands.

**How it showed.** After the deletion, the same id existed again and was empty.

**Cause.** A creation that was queued before the deletion was evaluated after it, on the empty log that stands for a new household.

**Fix.** A deleted household has no log to evaluate on. The request gets 503, and its retry finds the deletion.

**Test.** `creation_beside_a_deletion_does_not_bring_the_household_back` races 200 deletions. It failed with the previous release's binary.

**Cost and limits.** The check is at the leader and not in the state machine, so replicas of both releases apply every entry alike.
