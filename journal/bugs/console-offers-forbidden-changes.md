# The console offered a member changes that always failed, and did not say what it had searched

**Found by:** a model tester of the console.

**Symptom:** Edit of a grant, and Add and Erase under a `writers` rule, each failed. A word of a named scope gave
"Nothing matches".

**Cause:** Only existing items were compared with `writers`.

**Fix:** Grants, new keys and erasures take the same check. An empty result names its scope.

**Siblings:** Conflicts. The daemon still decides.

**Test:** `console_names_the_searched_scope_and_offers_a_member_no_forbidden_change`.
