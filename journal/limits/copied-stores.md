# What the original of a copied store cannot know

Copying a store does not change the original, and no replica learns of the copy before its first sync.

- **`fresh_from` cannot await a copy that has never synchronized.** Nor does it await an original that has been silent since the
  copy's first sync, or a store that is idle for 7.5 days: neither can be told from a deleted one, which would hold every later action.
- **The watch of a commit awaits devices, not stores.** A silent store's late upload is [compared with the actions' records](../bugs/copied-store-misses-contested.md)
  instead. After about 90 days a record has no reads, and no flag is set.
