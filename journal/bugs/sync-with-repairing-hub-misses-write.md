# A sync that repaired a hub completed without the hub's unsent writes

**Found by** a model tester of recent fixes, with separate processes. It came with [the check of a peer's lineage](peer-of-another-lineage-starts-rebuild.md).

**Symptom.** After a leader change, a phone's `sync --peer` repaired a damaged hub and exited 0 with `complete: true`. The phone lacked the hub's
intact unsent rule until a second sync.

**Cause.** The hub put its salvaged writes back only when its own side was synchronized. By then it could have confirmed the phone's backlog, which
completed the phone's sync.

**Fix.** A store under repair finishes that as soon as the peer's backlog has ended. It sends its confirmation behind the salvaged writes. Neither
side waits for the other's confirmation, so two stores under repair cannot block each other.

**Test.** `a_peer_has_the_salvaged_writes_when_the_repairing_session_is_synchronized` failed without the fix. The tester's script passed three times.

**Cost.** None. No message changes.
