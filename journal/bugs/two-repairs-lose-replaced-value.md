# One repair made the cloud skip another store's intact write

**Found by** the simulator (seed 930027959), and by a model that read the repair.

**Symptom.** A cloud restore lost an overwrite, and two stores were damaged. The first store's reupload passed the write's sequence
without it, so the cloud dropped the second store's intact copy as a duplicate. If the second had planned its reupload by then, the cloud
also retired the value that the write had replaced. An intact store that returned after an override lost its copy in the same way.

**Cause.** A version vector cannot have a gap, and nothing recorded that the sequence stood for no write.

**Fix.** The reupload lists the sequences that it skips in the system items `\0skipped/<actor>`. An intact copy returns under a version
that is a hash of the original's, so the copies of several stores are one write. Three places make one:

| Where the write is | Who copies it |
|---|---|
| In a reupload | The authority, before it retires anything. It asks the device for the writes that it has seen too |
| Salvaged, in a store that has downloaded the list | The repair, in its reupload |
| Pending in an intact store that is not rewound | That store, when a catch-up drops it |

The stricter simulator then found a skipped write that no list named (seed 101700): a rewound store's index omits a write that an
unsent one supersedes. If such an unsent write is lost, the store waits for the other stores, and lists every uncertain sequence.

**Tests.** `write_that_one_damaged_store_skips_returns_from_the_other`,
`write_that_a_damaged_store_skips_returns_from_an_intact_store_after_an_override` and
`skipped_write_returns_from_a_store_that_never_received_its_position`. The simulator requires every live, intact write of a damaged store.

**Not built.** An order of the two reuploads: their gaps may interleave.

**Cost.** One actor for each copy. A write that supersedes the original and arrives after the copy conflicts with it. A store whose index and
log are both damaged also lists writes that were superseded, and an older store's copy of one adds a conflict. Earlier releases ignore the items.
