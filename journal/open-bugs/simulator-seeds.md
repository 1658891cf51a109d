# Simulator seeds that fail

A change can shift a seed's random stream, so a pass proves no fix. The scripts are in `tests/known_bugs/scripts/simulator/`. The
[earlier seeds](../bugs/simulator-seeds-of-restores-and-damage.md) are fixed.

## 100,000 seeds from 980000000 on 74af8de8

Seven failed.

| Seeds | Cause | State |
|---|---|---|
| 980006063 | A repair [dropped a confirmed put](../bugs/reupload-drops-put-before-lost-overwrite.md) | Fixed |
| 980007044 | Two copies [rewrote their records for ever](../bugs/copies-rewrite-records-after-clock-step.md) | Fixed |
| 980004061 | An error of the simulator. An action committed after the hold, and another shard was restored before the check of pending effects, which took that restore for the household's | The check now uses the household's own restore. The seed had shifted before, so no test shows that |
| 980085487 | Damage destroyed a peer's copy of an escrow spend of 111 with its counters, and the spender was removed. A later repair copied the intact outcome report, which holds the whole record. So the action shows `charged`, and `spent` lacks it. By the code the share stays reserved until its write-off, so nothing is overspent | Traced, not fixed. The seed passes now, which may be a shift |
| 980001446 | Beside a dead voter, `safe_to_stop` was true for a learner that had just installed its snapshot, and its stop stalled the shard. From reading, the leader was promoting it | [Fixed](../bugs/stopped-learner-is-promoted.md) |
| 980078423, 980096674 | A repair restarts three times. Not traced | Open |

Seed 201885 with `--kinds device-damage restore-cycle` was [an error of the simulator](../bugs/checker-misses-loss-of-reapplied-write.md).

## A repair restarts three times for one restore

**Found by** seeds 133357 and 134777 with `--kinds device-damage restore-cycle`, both traced on 74af8de8. The simulator allows two
restarts. Nothing is lost, and by the code one `sync` continues through any number of them. The script uses seed 134777.

| Seed | Why a second reupload follows the second download |
|---|---|
| 134777 | The first reupload counted a destroyed write as live, because its key was unknown. Another damaged store delivered it meanwhile. Only then could the index show that it was superseded |
| 133357 | Another store's reupload had skipped an overwrite, so the plan kept the older value as the item's last. The reupload then added an unsent write of that item, and the older value could go |

**No fix was built.** In 134777 the store cannot know sooner, and only a reupload retires a version. Without the second one, a superseded
value would stay as a conflict. A fix needs a request that retires versions, which is a change of the protocol.

## Repairs keep a superseded put

**Found by** seed 3534 with `--kinds device-damage restore-cycle`, one of 5,100 seeds on d7f38842. Every store is damaged, and the cloud is
restored twice. A restore loses a put and the commit that superseded it. The author's repair saves the put again under a new version.
When the hold ends, the gate reapplies the commit's write, which supersedes only the put's first version. Both values stay, as a conflict.

**No fix was tried.** The gate would have to know which version a repair's rewritten put replaces.

That seed has shifted. On f948aa08, seeds 7791, 8515 and 8538 end with a superseded put of an action, and in 3105 a read shows a superseded
put. None was traced, so their causes may differ, or be errors of the checker. The script uses 7791.

## 100,000 seeds from 990000000 on 72a7d44

21 fail, and none is traced. That is more than on 74af8de, whose checker did not require the supersession of an earlier action's write, so
regressions are neither shown nor excluded. Only 990021643 also fails on 74af8de, but random streams differ between the commits.

| Violation | Seeds |
|---|---|
| A read or a final state lacks a put | 990021643, 990022232, 990026763, 990044985 |
| A read or a final state shows an action's superseded put | 990011928, 990022929, 990024291, 990034917, 990038495, 990039254, 990044683, 990048489, 990062755, 990069852, 990072770, 990091506 |
| A shard has no leader after restarts | 990058052 |
| A repair restarts three times | 990009293, 990091935, 990092334 |
