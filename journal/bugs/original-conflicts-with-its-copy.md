# A write conflicted with its own copy

**Found by** the simulator, in seed 309630 with `--kinds device-damage restore-cycle`.

**Symptom.** An item had one value twice. An overwrite by its author left the older value live.

**Cause.** A repair copies a relayed write that follows a lost one, once every device has synchronized. The author had done so during its
own repair, and delivered the original afterwards. A store that is restored from a backup does the same.

**Fix.** The repair records each such copy in the log. The authority retires it when the original or an overwrite of that arrives.

**Rejected.** Retiring an original whose copy is no longer live: after a further restore that can be the only version. So an overwrite of
the copy conflicts with a later original, as [documented](../../docs/integrity.md) for a write that returns.

**Test.** `original_and_its_earlier_copy_are_one_write` failed without the fix.

**Cost.** One small item under `\0copied/` for each copy.
