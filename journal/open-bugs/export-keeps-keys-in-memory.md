# An export keeps every key and version in its leader's memory

- **Found by:** a model review of [the fix for an export's values](../bugs/export-exceeds-node-memory.md).
- **How it shows:** 300,000 keys of 900 bytes raise the node's peak by 436 to 465 MB (three runs). With those bytes in the values it is 162
  and 220 MB. `docs/operations.md` says that memory never follows stored data.
- **Cause:** `ExportedItems` finds the live versions and their order in memory.
- **No fix was tried.** One would sort the keys and versions in temporary files.
- **Script:** `tests/known_bugs/scripts/leads/export-keeps-keys-in-memory.py`.
