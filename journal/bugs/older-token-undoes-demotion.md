# A write with an older JWT recorded a demoted member's former role

**Found by** the model that fixed [the demotion at a read](read-does-not-record-demotion.md).

**Symptom.** A demoted member's held action committed with an owner's rights, after any write with an unexpired earlier token.

**Cause.** Each request to the authority recorded its token's role.

**Fix.** A demotion records the `iat` and `exp` of its token, and of each later one. Only a write with a later token makes the member an owner again.

**Siblings.** The rechecks of webhooks, and a new action with the older token, use the recorded role. Tokens without `iat` are ordered by `exp`, and a tie promotes nobody.
The older token keeps its own rights for plain requests until it expires.

**Test.** `test_only_a_later_token_undoes_a_demotion`.

**Cost.** One more request and write for each new token of a member who was ever demoted.
