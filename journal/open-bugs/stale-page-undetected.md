# One outdated page of `store.sqlite` hides a rule for good, and the gate commits on that read

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/leads/stale-page-undetected.py) shows it.

**Trigger.** One 4 KiB page has the content that it had before the last sync.

**Result.** For an index page, `list rule/` omits a synced rule with exit 0, also after `verify` and `sync`, and a gated action with that token commits. For a page of `records`, every `list` fails with "the log lacks the live write ...; a sync repairs it", and neither `verify` nor `sync` repairs it.

**Cause.** The checksum (crates/homestate/src/store/integrity/page.rs) covers a page's content and number, and nothing ties it to a commit. `repair_files` (repair.rs) rebuilds only if a checksum fails, so an `Error::from_corruption` above the VFS never leads to a repair. That half can be fixed by itself.
