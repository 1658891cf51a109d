# An MCP action overwrote an unrecalled write while an earlier one was held

**Found by** a model tester of the clients.

**Symptom.** Another device's put was gone, unflagged.

**Cause.** The session skipped its check for a key that a held action writes, and always submitted with `overwrite`.

**Fix.** The server is a session of the store, and never passes `overwrite` for an action. The store's refusal becomes the tool's `conflict`.

**Siblings.** Groups, and `writes_on_success`.

**Test.** `a_held_action_of_a_model_is_no_read_of_its_key`. The property tests in `end_to_end/overwrites/properties.rs`.
