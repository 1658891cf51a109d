# An action with many read points blocked its household

**Found by** a model tester of the gate.

**Symptom.** With 10,000 reads at distinct positions and 800,000 later writes, the gate took 55 s, and the household's puts waited.

**Cause.** The check scanned the log once per read point. Also quadratic: grouping the tokens, matching a key against the prefixes,
finding the read of each write, and held actions whose cursors differed.

**Fix.** `scan_changes` passes each write's position, so one scan from the oldest cursor serves all reads, and the requests that
arrive together. Tokens are grouped by hash, and prefixes are searched in sorted order.

**Test.** `reads_of_different_points_share_one_scan` failed before the fix. It also checks the stale keys of 78,400 combinations of reads.

**Cost.** 24 bytes during the check for each unseen write of a key that was read.
