# TypeScript's `importFile` overwrote an unread version

**Found by** a model tester of the clients.

**Symptom.** The import succeeded, and another device's put was gone.

**Cause.** It bypassed the check of the HTTP import.

**Fix.** It imports as the binding's caller, and has the option `overwrite`.

**Siblings.** Python's `import_file` keeps the handle's rule, like its `put`.

**Test.** "an import supersedes another writer's version only with overwrite" in `device.test.ts`. The property tests in `end_to_end/overwrites/properties.rs`.
