# A transfer that arrived through the cloud could not be spent

**Found by** a model tester of the gate.

**How it showed.** After `budget transfer` and a sync of both devices with the cloud, the recipient's `local_share` was unchanged.

**Cause.** The round that absorbed the transfer recalled everything above the recipient's target.

**Fix.** `\0received/<budget>` records what each recipient keeps above its target. That ends when it spends the money, an owner
changes the budget or its split, the shares exceed their ceiling, or a gated spend needs it.

**Test.** `transfer_that_arrives_through_the_cloud_can_be_spent` failed without the fix. The script passes.

**Cost.** A new system item for a budget with transfers, which earlier releases ignore. The donor is topped up only as far as the
escrow cap has room.
