# A leader whose disk returned `EIO` answered 500 (K65)

- **Found by:** the audit of 0.4.0, and a model tester of disk faults.
- **Symptom:** A request for a household that was intact on two other nodes got status 500.
- **Cause:** A repair counted as failed when the leader could not store the copy, which says nothing about the other replicas. After an error other than a full disk, that node also kept its shards.
- **Fix:** A node that fails to store a repair hands over its shards. A repair has not failed while its node is about to do so, so the request waits or gets 503.
- **Siblings:** A full disk, and the archive's uploads, which use the same test. An I/O error that a second read does not repeat is still a 500, as is damage on every replica.
- **Test:** `leader_whose_disk_fails_answers_no_request_with_status_500`.
- **Cost:** None on a healthy disk.
