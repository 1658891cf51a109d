# After a cloud restore, a write that the download omitted contested nothing

**Found by** a model's run of the record checker (seed 7124, 1 of 20 runs).

**Symptom.** A concurrent put did not contest three commits of a leaf.

**Cause.** The leaf had a gate's reply from the lost log, and its next download had only live writes. A rewind marked the whole log as received, so nothing
looked for omitted writes in that download. The line is in 0.4.0 too. The run's store restores were in its other household.

**Fix.** A rewind marks the log as received only through the fork. A version that the store had in the lost log does not count as omitted.

**Siblings.** Full replicas and leaves, with a rewound log or only a reply. `copied-store-misses-contested` and `put-with-newer-token-contests-commit`
have no restore, and so another cause. So has `restores-and-damage-miss-contested`, whose seed 770976 still fails.

**Test.** `omitted_edit_contests_in_the_first_download_after_a_cloud_restore`. The run's schedule cannot be repeated, so its cause is inferred from its record.

**Cost.** A leaf that reloads its log after a restore may flag a prefix read as `unverifiable` for a later overwrite, as after any reload.
