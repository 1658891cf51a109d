# A cancelled `AsyncDevice.get` counted as a read

**Found by** a model tester of the clients.

**Symptom.** The next put superseded a version that the application had never received.

**Cause.** That of [the watch](cancelled-async-watch-counts-as-read.md).

**Fix.** The same.

**Siblings.** The same.

**Test.** `test_a_cancelled_read_is_no_read`.
