# An embedded TypeScript device conflicted with its own action

**Found by** a model tester of the clients.

**Symptom.** `put`, an action, `get` and `put` left two versions.

**Cause.** Puts belonged to the handle, and actions to an anonymous caller.

**Fix.** All operations of a binding have the handle's identity.

**Siblings.** Reports, groups, imports, and Python's `call`.

**Test.** `a_binding_supersedes_only_what_it_knows`.
