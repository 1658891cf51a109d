# Two open copies of a store at one path spent one share twice

**Found by:** a model tester of the core. fd4c218 has it too.

**Symptom:** A store's directory was replaced by a copy while its daemon ran. Each spent the whole share offline: the daemon's first
attempt failed, and the retry that its error asked for returned `committed`.

**Cause:** The guard's sequence was checked after the store had committed, and the commit stood.

**Fix:** The step checks the sequence before its commit, and the file guard stays locked until it is written. The loser saves nothing,
and is a restored store from its next step on.

**Test:** `two_open_copies_with_one_guard_spend_the_share_once`, in sequence and concurrently. It failed before the fix.

**Cost:** None for the file guard. An application's own guard gets one more read per guarded step, and has the check without the lock
unless it implements `prepare_state`. A process that is killed between its two writes still leaves a commit that a copy cannot see.
