# Uploads exceeded `admission.max_bulk_bytes`

**Found by** a model, from a reading of the code.

**How it showed.** With a limit of 3 MiB and a slow disk, 16 online devices made a node hold 15 MB.

**Cause.** An admitted session read a whole frame before it was charged, and no charge delayed an upload. A frame that was still arriving,
or that a node relayed or discarded, was not charged at all.

**Fix.** A frame above 16 KiB reserves its length before its body is read, and keeps that until its round has committed. Led and relayed
frames each have a third of the limit, and the last third is for the Raft entries made from the led ones. Waiting frames are served by
weighted fair queueing across households, and their devices get keepalives. While frames wait, reservations that are older than 5 s and
that no round will free may keep only half of a budget. The largest of them end their sessions with `retry_after`, and resume from their
previews.

**Rejected.** Charging bytes as they arrive fills the budget with incomplete frames, none of which can finish. A reservation that cannot be
revoked lets eight stalled headers stop every upload. A whole frame is not certain to drain either, if its store's activation waits for
the archive or another node has yet to read it, so those can be revoked too.

**Tests.** `uploads_of_online_devices_to_a_slow_disk_stay_within_the_bulk_limit` failed before the fix, and the script passes.
`stalled_frame_is_counted_and_gives_way_to_another_household` and the unit tests in `upload_budget.rs` cover isolation.

**Cost.** Stalled devices can delay another household's large upload by about 6 s for each 85 MiB that they have announced ahead of it.
A session's actions wait behind its own upload. One frame above a third of the limit is read alone, and exceeds that third. A waiting
connection holds up to 192 KiB that it read with the header, or 64 KiB once others wait. Uploads never wait for downloads that are already
in memory, because a device that stops reading would then stop them. So both together can exceed the limit until those have drained.
