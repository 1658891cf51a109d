# A report on a restored store settled another device's action

**Found by** a model tester of clients.

**How it showed.** A laptop's restore lost its local action `task-1`. `action report task-1 --outcome failed` exited 0 and freed the
money and the idempotency key of the phone's `task-1`, which then committed a second time.

**Cause.** A request id falls back to the household's only action with that id if the device has none. The report did not count a
commit that only the guard or a `\0lost/` item shows, although the status did.

**Fix.** Statuses, reports and refunds share one check for the device's own action.

**Test.** `report_of_a_lost_commit_does_not_reach_the_action_of_another_device` failed without the fix. The script passes.

**Cost.** None.
