# A restore loses the cloud service's unarchived writes (K5)

The script is `backup/restore-loses-unarchived-service-write`.

A confirmed write is on a quorum of disks. If all of them are destroyed before the archive or a device has it, no copy exists.
The only fix is to confirm after the archive has the write. That adds a round trip to the store to each write, and stops the
service during an outage of the store, against the promise that commits never wait for the archive. A replaced cluster that
cannot reach the location is the same case: it cannot tell a restore from an outage.

A replaced cluster that reaches the location [stops confirming](../bugs/replaced-cluster-confirms-service-writes.md).
