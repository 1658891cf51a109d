# A follower's hung disk filled the leader's disk

- **Found by:** a model tester of nodes.
- **Symptom:** The leader's WAL and pinned files grew without bound, until it refused writes.
- **Cause:** `Busy` renewed a snapshot's timeout without end, and a transfer's retention overrides every size limit.
- **Fix:** `Busy` is no progress. It extends the timeout to an hour, and only while the leader's log is within its bound and its disk above the reserve. Otherwise a recipient whose WAL write has taken 5 s loses the transfer at once. Such a node gets no new one.
- **Siblings:** An abandoned transfer kept its retention for another minute, and so did a follower that hung after the installation.
- **Test:** `follower_with_a_hung_disk_retains_a_bounded_log`.
- **Cost:** If only the household files hang, and the WAL works, the log can exceed its bound by 60 s of writes.
