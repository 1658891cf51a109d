# A restore lost the cloud service's last confirmed writes

- **Found by:** a model review of the archive, as known bug K5.
- **How it showed:** With a working location, the loss of every disk lost up to a second of confirmed puts, decisions and new
  households that no device had.
- **Cause:** Only webhooks, grants and changes of membership waited for the archive.
- **Fix:** The node that received the request holds a successful answer until the leader has archived the household's log,
  and the wait starts a segment at once. It covers the service's writes and `action/*`, and the operator's changes to a
  household. After 5 s without a successful segment, answers stop waiting until the archive is written again.
- **Test:** `restore_has_each_change_that_was_confirmed_just_before_every_disk_was_lost`, and the other two in
  `confirmed_changes.rs`.
- **Cost:** 200 sequential puts with a directory as the location: a median of 2.8 ms before and 26 ms after. On S3 it is
  two requests more, and a busy node writes up to 40 segments a second in place of one. In an outage the first of 200 puts
  took 5 s, and the median was 3 ms. There is one more request between nodes; a leader of fd4c218 lacks it, and confirms at
  once.
- **Limits:** [An outage and a replaced cluster](../archive-register.md). A first attempt waited inside the
  write, so a leader change failed a committed put with 503.
