# A timed-out step of `AsyncDevice.watch` counted as a read

**Found by** a model tester of the clients.

**Symptom.** The next put superseded an item that the application had never received.

**Cause.** A cancelled call runs on in its thread, and the store recorded its read there.

**Fix.** Each call of `AsyncDevice` collects its reads in `DeferredReads`, and records them when its result is returned.

**Siblings.** `get`, `list`, `search`, `call`, the iterators and scopes all pass the same adapter. Kotlin and Swift block.

**Test.** `test_a_cancelled_read_is_no_read`.
