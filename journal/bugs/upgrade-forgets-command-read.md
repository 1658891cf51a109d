# After the upgrade, a command overwrote a write that had arrived since an earlier release showed the key

**Found by** a model tester of the operator's tools.

**Symptom.** `get` ran under 0.4.0. After the upgrade another device wrote the key, and `put` superseded that version with no flag.

**Cause.** A key without a recorded read counts as never shown, and no earlier release recorded one.

**Fix.** The transaction that raises the format version stores what the store has. For a key without a later read, a command takes that for its last read.

**Siblings.** Every earlier format, absent keys, named scopes, imports and actions. A version that had already arrived at the upgrade is overwritten, as the earlier release
would have: nothing shows whether a command had shown or written it. Keeping those too would make the first `put` of every key conflict with the commands' own value.

**Test.** `command_keeps_a_version_that_has_arrived_since_the_upgrade`, with the store of each release.

**Cost.** On an upgraded store, a script that puts a key which another writer changes needs a `get` first, even if it has never shown that key.
