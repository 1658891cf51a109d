# A put overwrote a write that was only queued in its caller's change stream

**Found by** a model tester of clients (`clients/caller-stream-overwrites-unseen`).

**Symptom.** A client sent `Homestate-Caller` with `changes/stream`, read a key and put it. The phone's write in between was lost.

**Cause.** The stream read its pages as the caller, so an item counted as read when the daemon built its event.

**Fix.** The stream reads as no caller. Recording at delivery would not do, because an event and a put can cross.

**Test.** `an_event_of_the_change_stream_is_no_read` failed before the fix.

**Cost.** A client that edits an item from an event passes the event's token as `replaces`, or gets a conflict.
