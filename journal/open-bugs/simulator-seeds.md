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
