# What no node can know about its own disk

A node's whole memory across a restart is its disk, and a copy of that disk is as valid as the original. These follow from that.

**Several replicas are rolled back without a restore.** If an entry's every copy is on disks that were rolled back, the nodes have exactly
the state of a cluster that stopped before that entry. The evidence is destroyed until a device shows a later cursor. While one copy
remains, each replica's recovery hears it, and the entry survives. `confirm-disk` is the operator's waiver of that wait.

**A restart beside a dead voter stalls.** A and B commit an entry that C lacks. A dies, and B restarts. In one run B has its own disk from
before the entry, and in another the entry was never proposed. B and C see the same in both, so if they proceed in the second they lose a
confirmed entry in the first. A [demotion](../witnesses.md) of A ends that, so only a crash in the 1.5 s before it still stalls.

**The only current replica is damaged, the second is empty and the third is behind the truncated log.** The entries in between have no
intact copy, so the shard stalls and gives no wrong answer. `restore --stalled-shards` continues from the archive.
