# `erase` on a store under repair ran, and then failed

**Found by** a model tester of the fixes of repairs.

**Symptom.** The command exited 1 after the cloud had erased. Its repetition removed a later put.

**Cause.** After the erasure the device reads a token for the caller's next put, and a store under repair has none.

**Fix.** The call succeeds without the token. The next put may then be flagged, which loses nothing.

**Siblings.** The tester saw `scope delete`, `member remove` and `device remove` succeed in that state.

**Test.** `tests/known_bugs/scripts/repairs/erase-fails-after-it-ran.py`, which the tester saw fail.
