# A member who is no owner could delete a shared scope for good

**Found by** a model tester of plain use.

**Symptom.** A child's `scope delete` or `erase --all` removed the owners' items, whatever the policy.

**Cause.** The only check was the audience, and a shared scope has everyone.

**Fix.** `check_whole_scope_permission`, at the authority, requires an owner or the cloud service.

**Siblings.** Both requests, the default scope, delegated erasures and signed-in members pass it. A private scope and a non-empty prefix
are unchanged.

**Test.** `only_an_owner_or_the_service_removes_all_of_a_shared_scope`.

**Cost.** An upgrade step.
