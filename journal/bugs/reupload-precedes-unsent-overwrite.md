# A reupload showed writes without the one that they followed

**Found by** the simulator, in seed 108210 with `--kinds device-damage restore-cycle`.

**Symptom.** A device saw a repaired store's later writes, and neither an earlier put of that store nor its overwrite. No repair
reported a loss.

**Cause.** The store was rewound, and an unsent write had replaced the put. Damage destroyed the put. The reupload counted it as
superseded, and the overwrite followed only after the next download.

**Fix.** The reupload of a store that was rewound includes its unsent writes that follow no lost one, as an intact store's does.

**Test.** `a_reupload_has_the_unsent_overwrite_of_a_destroyed_write`.

**Cost.** None.
