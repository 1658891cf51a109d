# A leaf could not export its puts to a scope that a restore had lost

**Found by** a model developer, as the remainder of [a fix](lost-scope-repeats-leaf-effect.md).

**Symptom.** Only a leaf knew a scope. After a restore without the archive, `export --scope` did not find it.

**Cause.** The puts were uploaded under the scope's id, which no record names.

**Fix.** The reload keeps the leaf's own live values of each such scope, as a device does for a deleted scope. `status` lists them in
`kept_writes`, `export --scope` prints them, and `scope discard` erases them.

**Remains.** Other devices' values in that scope are lost, as `docs/sync.md` says.

**Test.** `leaf_keeps_its_values_of_a_scope_that_a_restore_has_lost` failed without the fix. It has a shared and a private scope.
