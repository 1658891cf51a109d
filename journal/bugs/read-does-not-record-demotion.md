# A demoted member who only read kept the former role for a held action

**Found by:** a model tester of the fix of `demoted-member-keeps-role-for-held-action.md`.

**Symptom:** An owners-only webhook was sent, although the cloud had served a read with the member's new token.

**Cause:** Only a request that reached the authority updated the recorded role.

**Fix:** A token with a lower role than the record sends such a request first.

**Siblings:** Every operation and stream signs in through `sign_in_member`. The cloud cannot know of a demoted member
who sends nothing. [An older token](older-token-undoes-demotion.md) is another bug.

**Test:** `test_a_read_records_a_demotion_and_no_promotion`.
