# A store under repair showed what a removal or an erasure had ended

**Found by** a model tester of repairs, before the release.

**Symptom.** After a sync had reported the device's removal, `get` and `put` still worked. A waiting repair also showed erased values.

**Cause.** The view of the former log checked neither the stored refusal nor the erasures that the repair had downloaded.

**Fix.** After the refusal only `export` works. A read of a received value under a downloaded erasure fails with `Damaged` until the repair ends.

**Found later.** [The export](removed-store-exports-erased-values.md) and [a restored household](restored-household-keeps-repair-refused.md).

**Tests.** `removed_store_under_repair_only_exports`, `waiting_repair_shows_no_value_whose_erasure_it_has_downloaded`.
