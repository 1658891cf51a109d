# An overwrite across interleaved transactions took minutes

**Found by** a model tester of limits.

**Symptom.** With 3 million items from 30 transactions whose keys interleave, an overwrite of 30,000 consecutive keys had no answer after 40 s.

**Cause.** A reader keeps the large records that it visits often in decoded form, at 56 bytes a write, and dropped them all at 128 MiB. The lookups cycled through more than that, so each scanned a record.

**Fix.** A decoded record keeps one header for each run of writes, apart from its values, and only the values are dropped. A lookup of versions needs no value.

**Siblings.** Every write and read check of the authority looks up versions. Single reads of values that cycle through more than 128 MiB of large records still decode them again. So do lookups of versions across a million writes that each have their own header.

**Test.** `headers_of_every_record_outlast_the_memory_for_values`.
