# An MCP model wrote as an owner while its device's policy was outdated

**Found by** a model tester of clients.

**Symptom.** After `policy set` on the phone, the laptop's model replaced an owners-only rule without a conflict, and put a
grant.

**Cause.** Only the MCP server knew the reduced rights, and it checked them against the local policy. The cloud checked the
device's role.

**Fix.** The rights travel with the write (`Delegation`). An action declares them as reads of reserved, absent keys, and the
gate refuses it. `remember`, `forget` and a local commit declare them with deletes of system keys in their transaction, and the
cloud flags the write as a conflict.

**Rejected.** A field in the submission and in the batch changes two released formats. A declared read of the policy would
refuse held actions after any change of it, and does not cover `remember`.

**Test.** Both tests of `mcp/delegation.rs` failed before the fix.

**Cost.** Each write that a model saves adds a system tombstone, which counts as an unsynced write. An earlier node ignores the
declaration. An `--allow-write` prefix has at most 987 bytes. The MCP server needs a daemon of its own release.
