# A power loss in a late voter's first snapshot stalled an added shard

**Found by** simulator seed 1100020603 on e361adef.

**How it showed.** An added shard had no leader for good after a power loss and the loss of one node's replica with its disk.

**Cause.** A third voter had installed a snapshot before it had created its initial replica durably. The power loss left the state
machine's data without a WAL record. A node creates no replica beside such data, so only one of three voters remained.

**Fix.** An initial voter ignores snapshot chunks until its replica is in the WAL. The leader repeats them.

**Test.** The seed, which is in `failed-seeds.txt`, failed without the fix. There is no directed test: those that stalled the late
voter's disk also passed without the fix.

**Cost.** That voter's first snapshot may start later, by about two `peer_timeout_ms`.
