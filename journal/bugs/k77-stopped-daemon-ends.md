# K77: a stopped daemon ended by itself

**Found by:** one of 29 runs of `commands_fail_while_the_daemon_is_stopped`, and a model tester's daemon that got SIGHUP.

**Cause:** When a process group with a stopped member becomes orphaned, POSIX sends SIGHUP and SIGCONT to all its members. The daemon
then stops gracefully, as documented. That happens when the shell that started a test runner exits.

**Evidence:** A session leader started a runner in a group of its own, which started and stopped a daemon. When the leader exited,
the daemon ended with code 0. With a process group of its own it stayed. The two original events were not traced, so this
cause is inferred: it gives both symptoms.

**Fix:** None in the daemon. Since f1aa88aa the test gives it its own process group.
