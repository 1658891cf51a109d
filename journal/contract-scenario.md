# The simulator's scenario of changing contracts

The main scenario missed five bugs of the gate. It cancelled and expired no single action of a group in time, changed no kind's
terms or member's role, and never had an unseen write between a dependent's read and its dependency's write.

Adding these to it would have changed every recorded seed, and its checker must excuse much under faults. So `--contracts` is a
scenario of its own: one authority, two stores, and a second log that is never compacted as the oracle. It checks refusals too.

| First violation on 0.4.0, of 500 seeds | Seeds | Bug |
|---|---:|---|
| Committed although it was cancelled before it left | 316 | `cancelled-group-member-still-commits` |
| Committed after its expiry | 133 | `expired-group-member-commits` |
| A webhook started against the policy | 35 | `recheck-ignores-tightened-policy` |
| Committed on a stale read | 7 | `compaction-hides-change-from-dependent` |
| Decided against the policy for the current role | 5 | `demoted-member-keeps-role-for-held-action` |

With the fixes 300 seeds pass. It has no device effects, no `writes_on_success` and no faults.

## The testers' second checker

Of 20 runs of 120 s with the new seeds 9301 to 9320, on a development build of 01db678d's changes, 19 reported nothing. In seed 9312 the service's feed showed the write of
its own action while the answer waited for the archive, and a restore then lost both. The retry was refused as stale. [The manual](../docs/restore.md) allows a change
to be visible before its answer, and that checker has no window for it.
