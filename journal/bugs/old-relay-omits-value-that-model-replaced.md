# An fd4c218 relay uploaded a model's forbidden delete without the owner's value

**Found by** a model developer, as a lead from the code.

**Symptom.** On the real programs the rule was absent and unflagged, as before [the fix for this release](relay-withholds-value-that-model-replaced.md).

**Cause.** fd4c218's upload omits a large value that the same actor supersedes, and a daemon has one actor for the owner and the model.

**Fix.** A write with lesser rights starts a new actor if it replaces a pending put of the current one.

**Test.** `write_with_lesser_rights_has_another_actor_than_the_pending_put_that_it_replaces` failed before the fix. The script passed. That relay's catch-up
has [its own fix](fd4c218-relay-drops-replaced-value.md).

**Cost.** One more actor for each such write.
