# A command with another uptime than its daemon's ran no effect

**Found by** a model tester of the fixes. The fix of `paused-command-runs-expired-permit.md` caused it.

**Symptom.** From a time namespace whose boot clock was ahead, every effect of `action submit --exec` ended as `not_run`.

**Cause.** The command compared the daemon's deadline with its own clock.

**Fix.** The stream's response has the daemon's uptime. If that is outside the request's round trip by the client's clock, the client shifts
each deadline by the lower bound of the offset.

**Test.** `an_effects_deadline_is_converted_from_the_clock_of_the_daemon` failed without the shift.

**Cost.** One response header.
