# An export took three times a household's size in its leader's memory

- **Found by:** a model tester of backups.
- **How it showed:** A household of 420 MB raised the peak by 1,060 MiB.
- **Cause:** The node held every value, its Base64 and the whole response.
- **Fix:** A first pass finds the live versions, and a second copies their values to a temporary file, from 16 MiB on. The
  response is encoded as the client reads it.
- **Test:** `export_takes_less_memory_than_its_values`.
- **Cost:** The household is read twice, and needs its size on the leader's disk.
- **Later:** [the keys and versions](export-keeps-keys-in-memory.md) left the memory too.
