# A restore or export copied every overwritten write to the disk

- **Found by:** a model review of the archive.
- **How it showed:** With 96 MiB free, the export of one value of 512 KiB that had 400 versions failed, and a restore hung on
  the full disk.
- **Cause:** A replay kept every piece in a temporary file, and a restore sent every write through Raft.
- **Fix:** The file takes at most an eighth of the free space, and further pieces are read from their segments again. A
  restore drops the overwritten writes of a household that has over 16 MiB in the archive.
- **Test:** `replay_without_disk_space_reads_the_segments_again` and `restore_writes_no_overwritten_value_of_a_long_tail`.
- **Cost:** Beyond that share a replay reads a segment again for each of its pieces. A long tail is read twice, and devices
  that are behind it catch up as after a restore from a backup.
- **Limits:** A household that was held at the end of the archive keeps its overwritten writes, because reports may bring
  them back.
