# A restore loses what the cloud service wrote during an outage of the archive (K5)

The script is `backup/restore-loses-unarchived-service-write`.

With a working location, an answer [waits for the archive](../bugs/restore-loses-confirmed-service-write.md). What remains needs
an outage of over 5 s, the destruction of a quorum's disks during it, and no device that has received the write. Every copy is
then gone, so only the answer could change.

Withholding it contradicts another promise: a cloud write returns once a quorum has it (`docs/http-api.md`), also while the object
store is down (`docs/restore.md` of fd4c218). No answer keeps both. It is a choice for the older promise, not a proof: without the
timeout in `archive/answers.rs` nothing confirmed is lost, and the service can write nothing for as long as the store is down.

A replaced cluster that cannot reach the location is the same case: it cannot tell a restore from an outage. One that reaches it
[stops confirming](../bugs/replaced-cluster-confirms-service-writes.md), except for the requests that it accepted before it met the
restore's fence, within 3 s. Those are confirmed after the timeout.
