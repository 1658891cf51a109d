# An edited `node.zone` or `node.weight` had no effect

**Found by** a model tester of the operator's commands, in the code.

**How it showed.** The map kept the old values after a restart, so a node that moved to another zone was placed as before.

**Cause.** `MoveNode` changed only the addresses, and was sent only if those differed.

**Fix.** A node announces both values when they differ from those of its last start, which it keeps in `placement.json` in its data directory. Comparing with the map would undo a change through the admin API at each restart.

**Test.** `edited_zone_and_weight_apply_at_the_next_start_and_unedited_ones_undo_no_change` failed with the old `MoveNode`.

**Cost.** One small file. An edit before the first start with this release, or with an empty disk, applies only together with a move.
