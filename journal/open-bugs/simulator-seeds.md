# Simulator seeds that fail

A change can shift a seed's random stream, so a pass proves no fix. The scripts are in `tests/known_bugs/scripts/simulator/`. The
[earlier seeds](../bugs/simulator-seeds-of-restores-and-damage.md) are fixed.

## A repair restarts three times for one restore

**Found by** seeds 133357 and 134777 with `--kinds device-damage restore-cycle`, both traced on 74af8de8. The simulator allows two
restarts. Nothing is lost, and by the code one `sync` continues through any number of them.

| Seed | Why a second reupload follows the second download |
|---|---|
| 134777 | The first reupload counted a destroyed write as live, because its key was unknown. Another damaged store delivered it meanwhile. Only then could the index show that it was superseded |
| 133357 | Another store's reupload had skipped an overwrite, so the plan kept the older value as the item's last. The reupload then added an unsent write of that item, and the older value could go |

**No fix was built.** In 134777 the store cannot know sooner, and only a reupload retires a version. Without the second one, a superseded
value would stay as a conflict. A fix needs a request that retires versions, which is a change of the protocol.
