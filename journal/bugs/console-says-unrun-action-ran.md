# The console said "It ran" of a contested action that had not run

**Found by** a model tester of the clients.

**Symptom.** An effect ended as `not_run` or `failed`, and a concurrent write under its reads arrived. The console showed "It ran".

**Cause.** `describeAction` had one text for every contested action.

**Fix.** The text starts with the outcome, or with "It was committed" if there is none.

**Test.** `console_says_that_a_contested_action_ran_only_if_it_succeeded` failed before the fix.

**Cost.** None.
