# A repair uploaded a spend that the missing guard lacked

**Found by** a model developer, who ran a remark of the journal (K18).

**Symptom.** A crash interrupted a spend, damage destroyed the marker of that, and the guard was unmounted during the repair. The spend was
uploaded. With the guard back, an older backup could spend it again.

**Cause.** Without the marker, the repair assumed that the guard had every salvaged spend.

**Fix.** If the marker may be lost and the salvaged writes have a debit, the sync waits for the guard or `accept_loss`, as with the marker.

**Siblings.** Peers get nothing either. Transfers and releases write the guard first.

**Test.** `interrupted_spend_whose_marker_is_destroyed_is_uploaded_only_after_its_guard_has_returned`.

**Cost.** A store with unsent spends that loses both its guard and local records needs `sync --accept-loss` once.
