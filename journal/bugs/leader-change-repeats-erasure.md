# A leader change repeated the service's erasure

**Found by** a model tester of plain use.

**Symptom.** One `erase` with `wait` also removed a later, confirmed put.

**Cause.** The client's node repeated every request but three paths, and each attempt drew a new erasure id.

**Fix.** The client's node gives a request one id, which each attempt carries. The operation table says which writes may be repeated;
the default is none without a `request_id`.

**Siblings.** `scope/delete` has a receipt under that id, so a repetition neither fails nor deletes a namesake, and `scope/create` takes
its id from it. A repeated `device/invite`
leaves an unused invite, which expires.

**Test.** `leader_change_during_a_wait_repeats_no_erasure_and_ends_no_wait`.
