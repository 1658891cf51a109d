# A group was refused with no action at fault (K85)

**Found by** simulator seed 2800020806 with `--all-features`. It fails on 0.4.0, and takes another course on fcb0fa23.

**Trace.** The gate refused the group of actions 19 to 22, and blamed 21. The device received only the reply for 20, which is `group_failed`, and a restore
then lost all four records. The device reported its refusal of 20, so the gate refused the other three as `group_failed` too.

**Result.** Every decision is the one that the lost log had. Only the reason of 21 differs, and no surviving replica or caller had ever received it. The
detail of 20 still names 21. Nothing in the product changes, and the checker stays as strict as it was.
