# `sync --exec` hung on a daemon that stopped after the sync

**Found by** a model tester of the fixes.

**Symptom.** The command still ran 35 s after its handler had exited.

**Cause.** The fix of `sync-exec-discards-effects.md` waited for the end of the stream without a probe.

**Fix.** The command probes the daemon during that wait.

**Test.** `sync_exits_if_the_daemon_stops_during_an_effect_after_the_timeout` failed before the fix.
