# A store that was removed during its repair exported erased values

**Found by** a model tester of repairs.

**Symptom.** A waiting repair had downloaded an erasure and a private scope's deletion. After the device's removal, `export` printed both values.

**Cause.** Only the reads of the former items applied the downloaded erasures, and only those that a completed session had stored.

**Fix.** Reads and the export ask one function, `LaterErasures::contains`. It also takes the erasures of a download that has not ended, and uses
their extents, so an own or relayed write that the cloud had received counts as erased, and a concurrent one stays. A waiting repair also
deletes the erased writes of the former log and rewrites the files.

**Siblings.** A deleted household, a repair that awaits consent, named scopes and a second rebuild. The former index keeps the erased keys' names
until the repair ends, and so do the salvaged rows of writes whose positions the store had not seen, with their values. No interface shows either.

**Tests.** `refused_store_under_repair_exports_no_erased_value`, `waiting_repair_removes_an_erased_value_from_its_files`.

**Cost.** During a repair each transaction lists the erasures' records. If a later cloud restore loses both the erasure and such a write, the
repair counts that write as damaged.
