# A follower with a full disk kept deleted values in the leader's WAL without a time limit

- **Found by:** a model that read `get_unneeded_index`.
- **How it showed:** In the consensus simulator, the leader still had every entry that the follower lacked after 6 hours.
- **Cause:** Only silence ended the retention. A full follower answers, and takes no entry.
- **Fix:** A member whose disk has been full for 6 hours counts as gone, except in the metadata group.
- **Test:** `log_is_kept_for_a_follower_with_a_full_disk_for_six_hours` failed before the fix.
- **Cost:** Such a follower needs a snapshot when it has space again. The leader's restart starts the 6 hours again.
