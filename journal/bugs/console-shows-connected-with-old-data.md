# The console showed "Connected" while the daemon was paused or stopped

**Found by** a model tester of the console.

**Symptom.** After a pause of 45 s, old data stayed for another 164 s. A click during a stop left "not reachable" on the page.

**Cause.** A refresh had no timer, the next one waited four times as long as it took, and the badge ignored errors.

**Fix.** A failed refresh, or one of 5 s, changes the badge to "Not up to date". The wait between refreshes is at most 5 s. The
error of a click names its button, and says if it may not be saved.

**Test.** `console_does_not_show_connected_while_the_daemon_is_paused_or_stopped` failed before the fix. The wording for an
unanswered click has no test.

**Cost.** On a store whose refresh takes over 1.25 s, the console uses more than a fifth of the daemon's time.
