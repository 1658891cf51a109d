# Python's `Device.watch` yielded default-scope items for a list of another scope

**Found by:** a model tester of the clients.

**Symptom:** It returned the changed keys with the default scope's values.

**Cause:** The keys were decoded in the scope of the token, and read in that of the receiver.

**Fix:** `get_change_token` refuses a token of another scope, and every watch passes through it.

**Siblings:** `Scope.watch`, saved tokens, the asynchronous classes, Kotlin and Swift.

**Test:** `test_a_list_is_watched_only_in_its_scope`.
