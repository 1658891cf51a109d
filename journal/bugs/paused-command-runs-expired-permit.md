# A stopped command ran its effect long after the permit had expired

**Found by** a model tester of the clients.

**Symptom.** `action submit --exec` went through a daemon and was stopped while it waited for the gate. It resumed 24 s after the
commit and 12 s after the deletion of the grant, and ran its handler.

**Cause.** Only the step that writes the start record checked the permit's age. The event then waited in the command's socket.

**Fix.** A started effect carries its permit's expiry by the boot clock, and the event has it as `deadline_uptime_ms`. A command
finishes a late event as `not_run`. A local commit's deadline is the time at which the daemon records `unknown`.

**Test.** `a_command_that_resumes_after_its_permit_has_expired_starts_no_handler` failed before the fix.

**Cost.** One more field in the event, which an HTTP handler must check itself. A late effect ends as `not_run` and is refunded, even if
a recheck would have passed. A daemon of fd4c218 sends no deadline.
