# An older JWT enrolled an owner's device after its member's demotion

**Found by:** a model tester of the clients.

**Symptom:** That device stayed an owner after the token's expiry.

**Cause:** Only the gate used the recorded demotion. Each other request had the role of its token.

**Fix:** The node resolves a token's role once, before any operation. After a demotion, only a later token is an owner's.

**Siblings:** Invites, erasures, scopes and `writers`. A device or an invite from before the demotion keeps its role. The cloud knows of a demotion only if it has seen the member as an owner first.

**Test:** `test_an_older_token_has_a_members_rights_after_a_demotion`.

**Cost:** One more lookup of the member's record in each request.
