# A repair sends a held action ahead of the damaged write that precedes it, which a peer still has

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/leads/held-action-skips-repair-wait.py) shows it.

**Trigger.** The laptop puts `itinerary` and sends it to an offline hub. It then holds an action that writes `trip` and declares no read. A page of `itinerary` is damaged, and the laptop syncs with the cloud.

**Result.** The action commits, and the cloud shows `trip` without `itinerary`. If the action overwrites the damaged key itself, the superseded value returns as a conflict on every replica when the hub syncs (seen once).

**Cause.** `Replay::plan` (crates/homestate/src/store/integrity/replay.rs) fills `awaited_devices` only for salvaged pending rows. Salvaged action entries with writes are not considered, so `advance_repair` (completion.rs) ends the repair.
