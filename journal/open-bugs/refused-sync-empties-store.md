# A sync that the cloud refuses still rebuilds a damaged store, which can then never export its intact items

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/leads/refused-sync-empties-store.py) shows it.

**Trigger.** One page is damaged, and it holds no item (here, a held action's payload). The household is deleted, or the device is removed (`--removed`). `export` works. Then `sync` runs.

**Result.** `sync` fails, for a removed device with "its unsent writes can still be exported". From then on `export` fails with "it shows nothing until it has downloaded the household again", which the cloud never allows. That includes the intact synced and unsent items.

**Cause.** A session calls `Store::start_repair` (crates/homestate/src/store/integrity/repair.rs) before the other side has accepted it. The rebuild replaces the database, and only a completed download ends `is_repairing` (`check_complete` in completion.rs). A sync against a node without a quorum ends local reads in the same way (B5; seen once, with two of three nodes killed).
