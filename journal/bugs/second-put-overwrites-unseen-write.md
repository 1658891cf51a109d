# A put without a token overwrote an unseen write, after the caller's own put or a forgotten read

**Found by** a model auditor of actions, and reproduced by a model tester (`known/second-put-overwrites-unseen-write`).

**Symptom.** A named caller put a key, the phone overwrote it, and the caller's second put dropped the phone's value with no
conflict. The same happened after `get`, a daemon restart and `put`.

**Cause.** Only reads were remembered, and only in memory. A key with no remembered read took the blind rule, which replaces the
only version. Eviction of keys, of listings and of callers led there too.

**Fix.**
- A put, delete, import or action write records what it superseded as a read of that key.
- A `Caller` that has evicted reads keeps the cursor of the earliest. For a key that it does not remember, it supersedes only
  its own versions and an only version at or below that cursor, which every evicted read has seen.
- The daemon cannot tell a new name from one that it has forgotten, so its callers start with that cursor at zero.
- That alone would make a caller conflict with its own last put after each restart. So the store records which name wrote a
  version, in the write's own transaction, in a table of at most 32,768 entries.
- An MCP write that nothing covered, and that ends in a conflict, also counts as the model's last sight of the key.

**Rejected.** Storing reads would turn each read into a disk write, which a full disk must not fail. Treating every version of
the device as the caller's own would overwrite what a person put through the console.

**Tests.** `a_write_that_arrives_after_any_kind_of_own_write_is_kept`, `a_write_that_arrives_after_a_forgotten_read_is_kept` and
`a_caller_that_the_daemon_has_forgotten_supersedes_only_its_own_writes` failed before the fix. The second replaces the half of
`a_key_that_was_not_read_or_is_forgotten_is_overwritten` that asserted the bug. The MCP case has no test of its own.

**Cost.** A named caller that puts a key without reading it gets a conflict with another writer's version. A named caller's write
updates one more row. The rows are local documents, so the store's version is unchanged.
 A newly opened library handle has no past, like a
one-shot `put`.
