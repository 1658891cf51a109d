# Values that an unsent write supersedes

**Problem.** A new replica got only the log's live writes, but "live" meant "not superseded by a write with a position".
Put, sync, go offline, delete, and a new device that synced from this peer stored the value. So did one for a put and a
delete that were both unsent. `erasure.rs` now searches the new store's decompressed records.

**Constraint.** No replica may show the gap without the write that explains it (P2), and the receiver must be able to
relay and upload everything, since the sender may be lost (P1).

| Option | Why not |
|---|---|
| The peer refuses a new device while it has such writes | A household without a cloud could enroll nobody. |
| Send the put as a delete | A state between the two writes is wrong. |
| Elide in `Writes`, as an upload does | Covers only pending puts. The receiver then gets the put's position from the cloud before the delete's, and serves a log with a gap to a third device. |
| The receiver never relays what it got that way | Its own writes depend on those, and would wait for the sender for ever. |
| **Required writes** (built) | The catch-up ends with the superseding writes in the same message. Chunks name them, so the cloud cannot finish a catch-up from which a peer omitted values. The receiver remembers them until they have positions, and serves only staged catch-ups that end with them. |

A transaction of several actors can now lack a value. A third replica may hold some of its writes with their original
boundaries, so `ChunkWriter` drops the boundary of an assigned write inside an open transaction.

**Missed at first:** a peer can stage such chunks after a cloud session's `Hello`. The store refused that session's end as
a protocol violation, in 1 of 500 simulator seeds. It is a takeover, as between any two senders that stage at once: nothing
becomes visible, and the next session restarts the catch-up.

**Also missed:** the required writes are a document, which a repair keeps while it drops the staged catch-up. The next
catch-up inherited them and failed once at its end (seed 50009334). A new catch-up now starts with none.

**What still reaches a new device.** A pending put that *another* device superseded: if the authority finds that device
removed, it keeps the put's value beside its write, and the new device may be the first to upload both. Losing a value is
worse than keeping it. Also whatever lies beyond the first 8 MiB of live pending writes, because the receiver has to upload
the required writes as one transaction.
