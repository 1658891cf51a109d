# A binding overwrote a value that an anonymous client had imported

**Found by** a model tester of the latest fixes.

**Cause.** The import assigned the transaction's caller directly, so the store did not record an anonymous writer.

**Fix.** It calls `set_caller`, as a put does. The write of an anonymous client's gated action is still a known issue.

**Test.** `tests/known_bugs/scripts/interfaces/binding-overwrites-anonymous-import.py`, which the tester saw fail.
