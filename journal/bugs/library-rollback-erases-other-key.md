# After a rollback, a put erased a write of another key

**Found by** a model tester of the library.

**Symptom.** A `Store::write` closure put and read a key, and failed. The program put another key, and then the first without a
token. After a sync the other key was absent in the cloud.

**Cause.** The next write reused the rolled-back version. The remembered read still named it, so the later put superseded a write
of another key, and the upload omitted that value. A token from the closure named it too.

**Fix.** After a transaction that assigned a version fails or panics, the store takes a new actor.

**Test.** `the_versions_of_a_rolled_back_transaction_are_never_used_again`. It failed before the fix.

**Cost.** One more actor for the first write after each such failure.
