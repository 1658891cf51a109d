# A transaction of many actions that fd4c218 saved stopped its device's uploads

**Found by** a model that listed the producers of large transactions.

**How it showed.** fd4c218 saves a step over all unfinished actions as one transaction. With six reports of lost commits of 7 MB, the
upload had 42 MB, which no message can hold. The test builds that store through the library; it was not made with the released program.

**Cause.** An upload never ends within a transaction. Today's steps end one for each action, but saved ones stayed whole.

**Fix.** From 8 MiB on, an upload ends where one action's system writes end and another's record starts, unless the transaction
has omitted a value so far. No user's transaction has such a point.

**Test.** `pending_transaction_of_several_actions_above_the_message_limit_is_uploaded_action_by_action` failed before the fix.

**Cost.** None.
