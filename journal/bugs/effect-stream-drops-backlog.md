# A daemon dropped effects of a backlog

**Found by** a model tester of clients.

**Symptom.** Up to 30 of 150 held actions became `not_run` when a handler connected.

**Cause.** A full queue of a client's stream counted as a missing handler.

**Fix.** An effect waits for room, within the client's 10 minutes.

**Test.** `a_backlog_waits_for_room_in_the_queue` failed before the fix.
