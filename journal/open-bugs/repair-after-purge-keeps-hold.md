# A repair that loses nothing keeps a restore hold after a lost purge

A model tester of the core found it in a random history, and a model developer reduced that to one device.

- **Symptom.** A restore loses the purge of a tombstone, and a store has an unsent put of that key. The store repairs an unrelated page. Its `sync`
  exits 1 with `is_incomplete` and no lost write, and it stays awaited until an override. The cloud has the put. Without the put, or if the store
  synchronized right after the purge, the hold ends. The script's backup is about two years old.
- **Probable cause**, from the code. The restored log's only version of the key counts as superseded, and the former log has no retirement of it.
  `is_retired` infers a purge only if the key's index row is empty, and that has the unsent put. So `compare_item` sets `has_uncertain_item`.
- **Not tried.** Ignoring unsent writes in that row.
