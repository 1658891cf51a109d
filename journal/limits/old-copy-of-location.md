# A restore from an old copy of the location can repeat a webhook (K8)

The script is `backup/restore-from-old-copy-repeats-webhook`.

A restore [refuses the copy](../bugs/restore-from-outdated-copy.md) if the cluster directory names the original, and that exists.
The hold awaits the devices that were active in the copy, and their reports bring back each commit that they had received.

What remains is a copy whose original is gone or unknown, and a commit that none of those devices has. The copy has the same bytes as the location of a cluster that was destroyed at the moment of the copy, and a restore from that
must succeed and open the gate. The nodes' disks are empty, and a later report comes after the webhook. So no input of
the restore tells the two apart. A heartbeat in the location would not either: it shows only how long ago the cluster stopped.

After `--allow-gaps`, `stop-archive`, or from a second location or a 0.1.0 backup, the operator has chosen data without a
continuous archive, and the command reports that as `snapshot_count`. A target that deduplicates by `Idempotency-Key` is safe
within its window.
