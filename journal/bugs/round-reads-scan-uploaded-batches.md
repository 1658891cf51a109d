# Each read of a round scanned its uploaded batches

**Found by** a model developer, by reading the code.

**Symptom.** A round with a large upload and many reads cost their product. A model tester of the gate then showed it (`many-overwrites-stall-household`): `writes_on_success` over 50,000 of an action's own keys blocked the household for 40 s. The longest put now takes 0.3 s.

**Cause.** The overlay indexed only the authority's own writes.

**Fix.** `RecordIndex` indexes the batches after 128 scans, and keeps their decompressed values, up to 32 MiB.

**Siblings.** Lookups of keys and of prefixes. A scan for the changes under a prefix read still passes over the round once for each action.

**Test.** `lookups_equal_a_scan_and_scan_each_record_a_bounded_number_of_times`.
