# A Python read through `call` did not protect the next put

**Found by** a model tester of the clients.

**Symptom.** The put superseded a version that had arrived after the read.

**Cause.** Only the daemon recorded the reads of an operation.

**Fix.** `LocalBackend` records them for every caller, and a binding's caller is the handle.

**Siblings.** `list`, `changes`, `search`, `conflicts` and `unsynced`, in every binding.

**Test.** `test_a_read_through_call_protects_the_next_put`. The property tests in `end_to_end/overwrites/properties.rs`.
