# An export kept every key and version in its leader's memory

- **Found by:** a model review of [the fix for an export's values](export-exceeds-node-memory.md).
- **How it showed:** 300,000 keys of 900 bytes raised the node's peak by 436 to 465 MB (three runs).
- **Cause:** `ExportedItems` found the live versions and their order in memory. `--with-deletions` also held the later keys, and read
  the current items in pages of 1,024 values of any size.
- **Fix:** `SortedVersions` is an external sort, with runs of 8 MiB. It folds a key's writes within a run, so most overwrites take no
  disk space. The later keys go through it too, and their pages are bounded by bytes.
- **Test:** `export_takes_less_memory_than_its_keys` failed with 694 MB, and now takes 95 MB. The script took 107 MB and passed.
- **Cost:** Above 16 MiB the keys need disk space too. With `--with-deletions` the current keys need it up to twice.
- **Limits:** A merge holds 8 KiB for each run, the live positions are a bitmap, and one item is encoded whole, with every value of its
  conflict. The operator's command still holds the whole response.
- **The test's first form** failed once in CI with 519 MB, and in 5 of 8 concurrent runs. It also measured the storage's backlog of
  unindexed keys, which grows while the low-priority indexer lacks CPU time, and which the replay after SIGKILL builds again. A node that
  only idled after such a restart took about 170 MiB more. The test now waits for the index and stops the node with SIGTERM. It passed 16
  concurrent runs, with 82 to 93 MiB on all cores, and 131 to 170 MiB with four runs on two cores. That difference was not traced.
