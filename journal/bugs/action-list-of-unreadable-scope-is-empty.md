# `action list` of an unreadable scope was empty

**Found by** a model tester of the clients.

**Symptom.** No error for an unknown scope or another audience's.

**Cause.** The name was only a filter.

**Fix.** `query_actions` opens the scope.

**Siblings.** Devices and the cloud share it.

**Test.** `action_list_of_an_unreadable_scope_is_an_error`.
