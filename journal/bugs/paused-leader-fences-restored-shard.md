# A leader that was paused during a restore fenced the restored shard

**Found by** a model tester of the operator's procedures.

**How it showed.** The next leader finished `cluster restore`. The former one resumed, and the shard then refused writes, webhooks and backups with "a restore has replaced shard 0".

**Cause.** The leader confirmed its leadership first and listed the generations later, so its claim exceeded its successor's. The owner record had the same order: it was checked, read again and then replaced.

**Fix.**
- A claim lists the generations, checks the location's owner, commits `ReserveGeneration`, and only then writes. A late write is therefore below the next leader's or owner's claim.
- An owner record replaces only the record that was checked, and the settings are stored under that record's number.

**Tests.** `late_steps.rs` pauses a restore and an ownership renewal at every poll.

**Cost.** One Raft entry and two reads more for each restored shard.
