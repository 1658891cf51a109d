# An MCP server fails every write after a store restore has lost its held action

- **Found by** a model tester of the clients.
- **Cause.** Each call first asks for the status of the model's undecided actions, and `not_found` failed the call.
- **Fix.** Such an action is skipped, and stays expected because a sync may bring it back.
- **Test.** `model_keeps_writing_after_a_store_restore_has_lost_its_held_action` failed without the fix. The tester's script was not kept, and was not rerun.
- **Cost.** None.
