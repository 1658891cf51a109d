# A TypeScript erasure delayed the writes of other scopes

**Found by** a model tester of the fixes of writes.

**Symptom.** While a node was down, `erase` of a whole scope with `wait` delayed every write of the client until its timeout.

**Cause.** A regression of the write queue, which compared an erasure's prefix and not its scope.

**Fix.** It compares both. A report or an import names no scope, and still waits.

**Test.** "the write queue delays only the writes of an erasure's scope" failed without the fix.

**Open.** A write under the erased prefix still awaits the whole call (`typescript-erase-blocks-puts-of-its-prefix`). The API does not tell when the erasure has
taken effect, and a write that overtook it would be erased.
