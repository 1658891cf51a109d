# Two shard restores on two sides of a partition restore two groups (K42)

- **Found by:** a model review, and then seen on the real programs.
- **Symptom:** With an archive only the later group confirms writes, and the earlier one serves stale reads. Without one both confirm.
- **Cause:** Each command asserts that the other side's disks are lost for good, and one of the assertions is false.
- **No fix, by argument.** Without an archive, a side receives the same messages whether the other is destroyed or restored, and must serve in the first case.
  With one, compare an outage of the archive with a partition from it during which the other side is restored. The side sees the same, and `docs/backup.md`
  promises that reads continue in the first.
- **Remains:** A side that still reaches the archive could stop its reads once it has seen the later claim. That would shorten the stale period, and cannot remove it. Not built.
