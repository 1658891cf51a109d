# The loss of every disk during a move needs a new lineage (K53)

- **Found by:** a model developer of the archive, by reading.
- **Reproduced** by `partitions/cluster-lost-in-move-needs-new-lineage`, which is an expected failure.
- **Cause:** The old location is closed before the new one is active, as in [the stalled move](../open-bugs/stalled-shard-in-move.md).
- **Not fixed.** A restore from the old location would first have to close the new one's `prepared` record, so that no surviving cluster activates it, and then reopen
  a closed archive. Both are new transitions of the register, which its model must check first. `--new-lineage` recovers the data.
