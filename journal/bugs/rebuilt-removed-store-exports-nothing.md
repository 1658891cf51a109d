# A removed device whose store the open had rebuilt could export nothing

- **Found by:** a model that fixed the device store.
- **Symptom:** `export` failed for ever, although the unsent writes were intact.
- **Cause:** only a download ends a repair, and no replica gives one to a removed device or a deleted household.
- **Fix:** a store under repair records such a refusal. Its `export` then lists the live intact writes of the former log and of the salvaged
  transactions. It fails after the last line if a write is known to be missing, and warns if one may be.
- **Test:** `a_rebuilt_store_exports_its_intact_items_once_its_repair_is_refused`.
- **Cost:** that export holds the items in memory.
- **Rejected:** the same export before a refusal. A backup script would take it for the household, which the next sync brings back whole.
