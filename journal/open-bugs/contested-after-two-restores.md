# `contested` after two restores

This remains of [a fix](../bugs/two-restores-miss-contested.md). If `\0seen-commits/` does not describe a write, the log that its author had read is
inferred from the fork of its reupload. After two restores that can be the wrong log, so `contested` can be missed or set needlessly.

- **The writer runs fd4c218**, which notes nothing (`two-restores-miss-contested`). Its `read_position` names no log, and its rewind deletes the epochs
  that did. Marking every such write would contest commits that its author had seen.
- **A list is full.** The item has the last 384 commits and 1,024 actors of each of a device's last three lost logs. It counts against the quota, and
  [unbounded items](restored-store-forgets-watch.md) have exhausted that. From the code, and not run.
- **The write was saved during an unfinished reupload**, or only a peer reports it. From the code, and not run.
