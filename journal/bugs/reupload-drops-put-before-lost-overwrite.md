# A repair dropped a confirmed put whose overwrite was lost

**Found by** the simulator, in seeds 134963 and 132655 with `--kinds device-damage restore-cycle`. Both were traced on 74af8de8.

**Symptom.** After a damaged store's reupload a device saw later writes, and neither a confirmed put nor any overwrite of it. The put
was intact in that store. In 134963 the reupload retired it from the log, and in 132655 it passed the put's sequence without it.

**Cause.** The store was rewound, and had two unsent overwrites of the put. Damage destroyed the first. The index listed only the
second, so the item did not count as damaged, and the put counted as superseded. But a write that follows a lost one is put back only
at the end of the repair. An older value was retired in the same way if the put was destroyed, and its overwrite followed a lost write
of another key.

**Fix.** If a rewound store has lost any write, an item also counts as damaged if a salvaged write names a predecessor that is
missing. The repair then waits for the awaited stores and lists the sequences that it skips, as it did for a live lost write.

**Test.** `confirmed_put_stays_if_its_overwrite_is_lost_and_a_later_one_is_intact` and
`older_value_stays_if_a_put_is_destroyed_and_its_overwrite_follows_a_lost_write`. Both failed without the fix.

**Cost.** The put stays beside the intact overwrite as a conflict, as after the same damage without a restore.

**Failed attempt.** Adding the unsent writes that follow no lost one to every reupload had no effect: these follow a lost one.
