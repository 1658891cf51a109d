# Six tabs of the console froze

**Found by** a model tester of the console.

**Symptom.** All showed "Connected" and old data.

**Cause.** Their streams used all of the browser's six connections to the daemon.

**Fix.** The tab that holds a Web Lock follows the stream, and tells the others through a `BroadcastChannel`.

**Test.** `console_is_live_in_eight_tabs` failed before the fix.
