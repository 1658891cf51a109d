# A device resent a group in a loop at a full gate

**Found by** a model tester of reconnect storms.

**Symptom.** A group with an approval and a `fresh_from` was sent in every round trip, and no sync completed.

**Cause.** The answer named the limit of approvals, although the household's was full.

**Fix.** `find_full_reply` names the full limit, for actions and groups. A device also repeats a request only after a write that follows its answer.

**Siblings.** Schedules in a group, and a leaf, which does not see the outbox.

**Test.** `group_with_an_approval_waits_for_the_limit_that_is_full`.

**Unproven.** By the code, the first fix still repeated the permit request of a lost commit, and an action whose cause a held record had replaced.
Every such answer now waits for a later write. `permit_request_for_a_lost_commit_is_not_repeated_at_a_full_gate` passes without that too.
