# A TypeScript erasure still delayed an equal key of another scope

**Found by** a model reviewer of the fix of [the delay of other scopes](typescript-erase-blocks-puts.md).

**Symptom.** A put waited behind an erasure of its scope. A put of the same key in another scope, and an erasure there, waited behind that put.

**Cause.** The write queue compared scopes for earlier erasures, and not for earlier writes of a key.

**Fix.** It keeps the last write by key and scope, and `mayShareScope` decides both comparisons.

**Siblings.** A report or an import names no scope, so it is ordered among the writes of every scope.

**Test.** "the write queue orders equal keys only within a scope, and a report in every scope" failed without the fix.
