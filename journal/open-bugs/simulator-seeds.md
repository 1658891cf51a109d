# Simulator seeds that fail at 83f1601

**Found by** a run of consecutive seeds from 930000000. This covers its failures through 930048813. Each failure of P1 or P2
needs both a cloud restore and a damaged store. The comparisons with fd4c218 come from its code and docs. It was not run.

## Errors of the product

Seed 930033174 is [fixed](../bugs/repair-waits-for-corrupt-device-id.md).

**Two repairs remove an overwrite and the value that it replaced (930027959). New since fd4c218,** whose repair uploaded and
retired nothing, so that the older value stayed. A restore lost the overwrite. The first store's reupload passed its sequence
without the write, which it reported as lost. The second had it intact and had planned its reupload by then, so
`compare_item` listed the older value as superseded. The cloud dropped the overwrite as a duplicate, and still retired the older value.
The loss of the overwrite is [known](../bugs/repair-drops-writes-that-a-restore-lost.md), but docs/integrity.md says that the
older value stays. No fix was tried.

**A lost action commits again over newer values (930008374, 930030630).** This is the known cause of 100061: a restore and a
repair lose the commit, the workload resubmits the action, and the operator overrides the hold. docs/restore.md allows that
second decision, and the checker does not model what its write supersedes. In 930015597 the effect also runs twice.
Nothing in the traces points to a regression.

**A hold lists a store as incomplete after two repairs without a loss (930002537, 930006222, 930025934). The list is new since
fd4c218.** The operator must override the hold, and no data is lost. The traces match 101075. The likely cause is that
`Holder::load` resets the holder's sequence at the first repair, and finds the guard ahead at the second.

## Errors of the simulator and the checker

The changes below were experiments, and are not in the repository.

**The replaced cluster is still running (930008863, 930009851, 930018865, 930048813).** A restore and damage lose a write, and
the repair reports an incomplete loss. `list_missing_versions` should then waive the write, but it reads `LostLogs::replaced`,
which equals the backup until that cluster stops. All four seeds pass if it also reads `Cloud::old_clusters`.

**The checker has only the version of a second commit (930015597, 930045068, and 101139 with `device-damage,restore-cycle`).**
The history lists the first commit's write as lost by a repair. `Losses::add_repair` compares that list with the version of the
resubmitted action's write, as a print showed, so the checker still expects the first write.

**A repair restarts more than twice for one restore (930015934, 930043005).** In the first seed, the second download was followed
by another reupload. With a limit of 20 both seeds pass, after 5 and 8 restarts in all. No bound on the restarts is proven.

## Undecided

**A deleted value returns (930036490).** A replaced cluster committed an action's delete and replied. The store was then damaged,
and its repair reported an incomplete loss and uploaded the older put. After an override no log has the delete. This resembles
100263, in which the delete's last copy would be destroyed, but that was not confirmed.

## Later seeds, through 930084846

| Seeds | Cause |
|---|---|
| 930056318, 930084083 | A lost action commits again over newer values |
| 930060570, 930080759 | The replaced cluster is still running. They pass with the experiment |
| 930084846 | It resembles 100263: only the replaced cluster's log has the action's write, and the report is incomplete |
| 930061734, 930071163 | Not traced. They list a store as incomplete |

# Simulator seeds that fail at fcba0d3

Of 100,000 consecutive seeds from 940000000, these 12 fail. None is traced, so each may be an error of the product or of the checker.

- `seed 940017630: P2: read of Prefix("") on Device(1) at 7496000001 ns neither shows nor supersedes the put of "note/6" (version e8cbbb5f24cc8d81:1, by Cloud at 3826000002 ns)`
- `seed 940043274: P3: no serial order of the 3 gate commits with current declared reads exists`
- `seed 940044149: the log lacks the write 32da817c288239be:3 of "note/0", which was intact in the damaged store 0`
- `seed 940058221: P1: read of Key("rule/0") on Device(3) at 4032000001 ns returned "rule/0": no client wrote Version { actor: 2240902562233047421, sequence: 1 }`
- `seed 940060143: the repair of store 1 restarted 3 times in generation 2`
- `seed 940061743: the log lacks the write 8a72c39f944b1376:5 of "rule/0", which was intact in the damaged store 1`
- `seed 940071099: the repair of store 1 restarted 3 times in generation 4`
- `seed 940074109: an action that expires at 1801656011545 was decided at 1799064017676: ActionStatus { request_id: "52", device: 0000000000000001, kind: "buy", state: Refused, reason: Some(Policy), detail: Some("`
- `seed 940081720: timed out waiting for a sync of all devices; held actions: [("40", Some(CloudRestored)), ("11", Some(CloudRestored)), ("14", Some(CloudRestored)), ("26", Some(CloudRestored)), ("35", Some(CloudR`
- `seed 940090112: P3: no serial order of the 5 gate commits with current declared reads exists`
- `seed 940095630: Ok(None): the final status is wrong for an action with has_effect false: ActionStatus { request_id: "3", device: 0000000000000001, kind: "print", state: Held, reason: Some(CloudRestored), detail`
- `seed 940098314: the repair of store 1 restarted 3 times in generation 3`
